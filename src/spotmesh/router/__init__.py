"""The data plane: admits requests and streams answers from replicas."""
