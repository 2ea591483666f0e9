"""OpenAI's Responses API, whose streams are typed events about a list of output items."""
