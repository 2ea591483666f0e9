"""Cloud APIs behind one interface."""
