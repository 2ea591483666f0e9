"""The Messages and Responses APIs, whose streams are typed events about a list of output blocks."""
