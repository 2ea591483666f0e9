"""Anthropic's Messages API, served as a chat (journal/decisions/messages-through-chat.md)."""
