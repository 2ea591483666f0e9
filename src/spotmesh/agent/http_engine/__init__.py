"""The engine that forwards to an OpenAI-compatible server, such as vLLM, SGLang or llama.cpp."""
