"""The order of reads, sends and batch jobs in a worker's event loop."""
