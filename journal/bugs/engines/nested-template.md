# A client's template reached the engine inside chat_template_kwargs

The agent refused `chat_template` only at the top level of a body. SGLang unpacks `chat_template_kwargs` into `apply_chat_template()`, so a nested one replaced the
template of an engine that all clients share. The function's other arguments are controls too: `padding` with `max_length` sets the prompt's size.
The agent now refuses each of them on all four APIs, and a value that is not an object. It does not list the allowed variables, because each model's template has its own.
