/* The peers' replicas: one port each, serving the events that the router composes, over HTTP/1.1 or h2c.
 *
 * Usage: backend FIRST_PORT REPLICA_COUNT FLUSH_INTERVAL_US
 *
 * As in replicas.py, the first token is due after FIRST_TOKEN_US, and each replica then steps all its streams
 * together, at its own phase. Any GET returns the count and CPU time of the sends in those steps, which is
 * the send() floor. HTTP/2 is minimal: request headers are ignored, and so is flow control, which requires
 * an answer to fit the initial window of 64 KiB. */
#include "common.h"

#define MAX_REPLICAS 4096
#define GOLDEN_RATIO 0.6180339887
#define JSON_HEAD(object) \
  "{\"id\":\"chatcmpl-1f2e3d4c5b6a79880f1e2d3c\",\"object\":\"" object "\",\"created\":1800000000," \
  "\"model\":\"bench\",\"choices\":[{\"index\":0,"
#define EVENT_HEAD "data: " JSON_HEAD("chat.completion.chunk") "\"delta\":{"
#define HTTP2_PREFACE "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"

enum { FRAME_DATA = 0, FRAME_HEADERS = 1, FRAME_SETTINGS = 4, FRAME_WINDOW_UPDATE = 8 };
enum { FLAG_END_STREAM = 1, FLAG_ACK = 1, FLAG_END_HEADERS = 4, FRAME_HEADER_BYTES = 9, MAX_UPLOADS = 256 };

typedef struct {
  int descriptor, seed, sent_count, token_count;
  uint32_t connection_serial, http2_id;
  bool is_streaming;
  int64_t next_token_us;
} Stream;

typedef struct {
  Stream *streams;
  int stream_count, stream_capacity;
  int64_t phase_us, flush_us;
} Replica;

typedef struct {
  Replica *replica;
  uint32_t serial; /* Changes on close, which ends the connection's streams. */
  bool is_listener, is_http2;
  Buffer input, output, *uploads;
} Connection;

static Connection connections[MAX_DESCRIPTORS];
static Replica replicas[MAX_REPLICAS];
static Stream prefilling[1 << 16];
static uint16_t prefilling_head, prefilling_tail;
static int epoll;
static int64_t send_count, send_cpu_ns;

static void flush_output(int descriptor) {
  Buffer *output = &connections[descriptor].output;
  if (output->size) send(descriptor, output->data, output->size, MSG_NOSIGNAL);
  output->size = 0;
}

static void append_frame(Buffer *output, int type, int flags, uint32_t id, const void *payload, size_t size) {
  unsigned char header[] = {size >> 16, size >> 8, size, type, flags, id >> 24, id >> 16, id >> 8, id};
  append_bytes(output, header, sizeof header);
  append_bytes(output, payload, size);
}

static void append_json_response(Buffer *output, const char *body) {
  char head[128];
  sprintf(head, "HTTP/1.1 200 OK\r\nContent-Type: application/json\r\nContent-Length: %zu\r\n\r\n", strlen(body));
  append_string(output, head);
  append_string(output, body);
}

static void append_token(Buffer *output, Stream *stream) {
  append_hex(output, stream->seed + stream->sent_count++, 4);
  append_hex(output, stream->next_token_us, 8);
  stream->next_token_us += STEP_US;
}

static void append_due_events(Stream *stream, int64_t now_us) {
  static Buffer events;
  events.size = 0;
  while (stream->next_token_us <= now_us && stream->sent_count < stream->token_count) {
    append_string(&events, stream->sent_count ? EVENT_HEAD "\"content\":\""
                                              : EVENT_HEAD "\"role\":\"assistant\",\"content\":\"");
    append_token(&events, stream);
    append_string(&events, "\"},\"finish_reason\":null}]}\n\n");
  }
  if (!events.size) return;
  bool is_last = stream->sent_count == stream->token_count;
  if (is_last) append_string(&events, EVENT_HEAD "},\"finish_reason\":\"length\"}]}\n\ndata: [DONE]\n\n");
  Buffer *output = &connections[stream->descriptor].output;
  if (stream->http2_id)
    return append_frame(output, FRAME_DATA, is_last ? FLAG_END_STREAM : 0, stream->http2_id, events.data, events.size);
  append_hex(output, events.size, events.size < 0x100 ? 2 : events.size < 0x1000 ? 3 : 6);
  append_string(output, "\r\n");
  append_bytes(output, events.data, events.size);
  append_string(output, is_last ? "\r\n0\r\n\r\n" : "\r\n");
}

static void append_body_if_due(Stream *stream, int64_t now_us) {
  if (stream->next_token_us + (int64_t)(stream->token_count - 1) * STEP_US > now_us) return;
  Buffer body = {0};
  append_string(&body, JSON_HEAD("chat.completion") "\"message\":{\"role\":\"assistant\",\"content\":\"");
  while (stream->sent_count < stream->token_count) append_token(&body, stream);
  append_string(&body, "\"},\"logprobs\":null,\"finish_reason\":\"length\"}]}");
  append_json_response(&connections[stream->descriptor].output, body.data);
  free_buffer(&body);
}

static void step_replica(Replica *replica, int64_t now_us) {
  static int descriptors[MAX_DESCRIPTORS];
  int descriptor_count = 0;
  for (int i = 0; i < replica->stream_count;) {
    Stream *stream = &replica->streams[i];
    Connection *connection = &connections[stream->descriptor];
    bool is_open = connection->serial == stream->connection_serial, had_output = connection->output.size;
    if (is_open) (stream->is_streaming ? append_due_events : append_body_if_due)(stream, now_us);
    if (connection->output.size && !had_output) descriptors[descriptor_count++] = stream->descriptor;
    if (is_open && stream->sent_count < stream->token_count) i++;
    else *stream = replica->streams[--replica->stream_count];
  }
  int64_t started_ns = read_clock_ns(CLOCK_THREAD_CPUTIME_ID);
  for (int i = 0; i < descriptor_count; i++) flush_output(descriptors[i]);
  send_cpu_ns += read_clock_ns(CLOCK_THREAD_CPUTIME_ID) - started_ns;
  send_count += descriptor_count;
}

/* Returns what follows key in the body, or NULL. */
static char *find_value(char *body, size_t size, const char *key) {
  char *match = memmem(body, size, key, strlen(key));
  return match ? match + strlen(key) : NULL;
}

static void start_stream(int descriptor, uint32_t http2_id, char *body, size_t size) {
  /* sglang-router renames max_tokens to max_completion_tokens. */
  char *token_count = find_value(body, size, "_tokens\":"), *seed = find_value(body, size, SEED_MARKER);
  if (!token_count || !seed) return (void)shutdown(descriptor, SHUT_RDWR);
  prefilling[prefilling_tail++] = (Stream){
      .descriptor = descriptor,
      .connection_serial = connections[descriptor].serial,
      .http2_id = http2_id,
      .seed = parse_hex(seed, 4),
      .token_count = atoi(token_count),
      .is_streaming = find_value(body, size, "\"stream\":true"),
      .next_token_us = get_time_us() + FIRST_TOKEN_US,
  };
}

static void send_first_token(Stream stream) {
  Connection *connection = &connections[stream.descriptor];
  if (connection->serial != stream.connection_serial) return;
  Replica *replica = connection->replica;
  int64_t now_us = stream.next_token_us;
  if (stream.http2_id) {
    const char status_and_type[] = "\x88\x0f\x10\x11text/event-stream";
    append_frame(&connection->output, FRAME_HEADERS, FLAG_END_HEADERS, stream.http2_id, status_and_type,
                 strlen(status_and_type));
  } else if (stream.is_streaming) {
    append_string(&connection->output, "HTTP/1.1 200 OK\r\nContent-Type: text/event-stream; charset=utf-8\r\n"
                                       "Cache-Control: no-cache\r\nTransfer-Encoding: chunked\r\n\r\n");
  }
  if (stream.is_streaming) append_due_events(&stream, now_us);
  flush_output(stream.descriptor);
  if (stream.sent_count == stream.token_count) return;
  stream.next_token_us = now_us + STEP_US - (now_us - replica->phase_us) % STEP_US;
  if (replica->stream_count == replica->stream_capacity) {
    replica->stream_capacity = 2 * replica->stream_capacity + 1;
    replica->streams = realloc(replica->streams, replica->stream_capacity * sizeof stream);
  }
  replica->streams[replica->stream_count++] = stream;
}

/* The parse functions return the number of bytes that they consumed, or 0 if data is incomplete. */
static size_t parse_frame(int descriptor, unsigned char *data, size_t size) {
  if (size < FRAME_HEADER_BYTES) return 0;
  size_t payload_size = data[0] << 16 | data[1] << 8 | data[2];
  if (size < FRAME_HEADER_BYTES + payload_size) return 0;
  Connection *connection = &connections[descriptor];
  int type = data[3], flags = data[4];
  uint32_t id = data[5] << 24 | data[6] << 16 | data[7] << 8 | data[8];
  if (type == FRAME_SETTINGS && !flags) append_frame(&connection->output, FRAME_SETTINGS, FLAG_ACK, 0, "", 0);
  if (type == FRAME_DATA) {
    Buffer *upload = &connection->uploads[id / 2 % MAX_UPLOADS];
    append_bytes(upload, data + FRAME_HEADER_BYTES, payload_size);
    if (flags & FLAG_END_STREAM) {
      start_stream(descriptor, id, upload->data, upload->size);
      free_buffer(upload);
    }
  }
  return FRAME_HEADER_BYTES + payload_size;
}

static size_t parse_request(int descriptor, char *data, size_t size) {
  Connection *connection = &connections[descriptor];
  if (connection->is_http2) return parse_frame(descriptor, (unsigned char *)data, size);
  if (!strncmp(data, HTTP2_PREFACE, strlen(HTTP2_PREFACE))) {
    const char max_concurrent_streams[] = {0, 3, 0, 0, 4, 0}, window_increment[] = {0x70, 0, 0, 0};
    append_frame(&connection->output, FRAME_SETTINGS, 0, 0, max_concurrent_streams, sizeof max_concurrent_streams);
    append_frame(&connection->output, FRAME_WINDOW_UPDATE, 0, 0, window_increment, sizeof window_increment);
    connection->is_http2 = true;
    if (!connection->uploads) connection->uploads = calloc(MAX_UPLOADS, sizeof(Buffer));
    return strlen(HTTP2_PREFACE);
  }
  char *head_end = strstr(data, "\r\n\r\n");
  if (!head_end) return 0;
  size_t head_size = head_end + 4 - data;
  long body_size = find_content_length(data, head_end);
  if (body_size <= 0) {
    char statistics[128];
    sprintf(statistics, "{\"send_count\":%ld,\"send_cpu_ns\":%ld}", send_count, send_cpu_ns);
    append_json_response(&connection->output, statistics);
    return head_size;
  }
  if (size < head_size + body_size) return 0;
  start_stream(descriptor, 0, data + head_size, body_size);
  return head_size + body_size;
}

static void read_requests(int descriptor) {
  static char data[1 << 18];
  Connection *connection = &connections[descriptor];
  int size = recv(descriptor, data, sizeof data, MSG_DONTWAIT);
  if (size < 0 && errno == EAGAIN) return;
  if (size <= 0) {
    close(descriptor);
    free_buffer(&connection->input);
    connection->serial++;
    connection->is_http2 = false;
    return;
  }
  Buffer *input = &connection->input;
  append_bytes(input, data, size);
  size_t offset = 0;
  for (size_t consumed; (consumed = parse_request(descriptor, input->data + offset, input->size - offset));)
    offset += consumed;
  consume_bytes(input, offset);
  if (!input->size) free_buffer(input);
  flush_output(descriptor);
}

static void handle_readable(int descriptor) {
  if (!connections[descriptor].is_listener) return read_requests(descriptor);
  for (int accepted; (accepted = accept(descriptor, NULL, NULL)) >= 0;) {
    connections[accepted].replica = connections[descriptor].replica;
    watch_descriptor(epoll, EPOLL_CTL_ADD, accepted, EPOLLIN);
  }
}

static void open_replica(Replica *replica, int port, int64_t phase_us) {
  int listener = create_socket(SOCK_NONBLOCK);
  struct sockaddr_in address = make_loopback_address(port);
  if (bind(listener, (struct sockaddr *)&address, sizeof address) || listen(listener, 4096)) {
    fprintf(stderr, "cannot listen on port %d: %s\n", port, strerror(errno));
    exit(1);
  }
  connections[listener] = (Connection){.replica = replica, .is_listener = true};
  watch_descriptor(epoll, EPOLL_CTL_ADD, listener, EPOLLIN);
  replica->flush_us = replica->phase_us = phase_us;
}

int main(int argument_count, char **arguments) {
  if (argument_count != 4 || atoi(arguments[2]) > MAX_REPLICAS) return fprintf(stderr, "bad arguments; see backend.c\n"), 2;
  int first_port = atoi(arguments[1]), replica_count = atoi(arguments[2]);
  int64_t period_us = STEP_US * fmax(1, round(atof(arguments[3]) / STEP_US));
  int64_t origin_us = get_time_us() - period_us;
  epoll = epoll_create1(0);
  for (int i = 0; i < replica_count; i++)
    open_replica(&replicas[i], first_port + i, origin_us + fmod(i * GOLDEN_RATIO, 1) * period_us);
  for (;;) {
    while (prefilling_head != prefilling_tail && prefilling[prefilling_head].next_token_us <= get_time_us())
      send_first_token(prefilling[prefilling_head++]);
    int64_t next_flush_us = prefilling_head == prefilling_tail ? INT64_MAX : prefilling[prefilling_head].next_token_us;
    for (Replica *replica = replicas; replica < replicas + replica_count; replica++) {
      int64_t now_us = get_time_us();
      if (replica->flush_us <= now_us) {
        step_replica(replica, now_us);
        replica->flush_us += ((now_us - replica->flush_us) / period_us + 1) * period_us;
      }
      if (replica->flush_us < next_flush_us) next_flush_us = replica->flush_us;
    }
    static struct epoll_event events[256];
    int event_count = epoll_wait(epoll, events, 256, fmax(0, ceil((next_flush_us - get_time_us()) / 1000.0)));
    for (int i = 0; i < event_count; i++) handle_readable(events[i].data.fd);
  }
}
