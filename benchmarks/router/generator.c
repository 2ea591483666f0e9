/* Open-loop load generator. It checks every answer and prints one JSON object.
 *
 * Usage: generator FIRST_PORT-LAST_PORT LENGTHS_FILE RATE PRELOAD_US WINDOW_START_US WINDOW_END_US
 *                  TLS_GROUPS|none RECONNECTS IS_STREAMING CANCELLED_SHARE
 *
 * LENGTHS_FILE has one "prompt_bytes token_count" per line. Arrivals are Poisson, and latencies count from
 * the scheduled arrival. Sockets are polled, so that the proxy pays for no wake-up of this process, as with
 * a remote client. */
#include "common.h"

#include <openssl/ssl.h>
#include <sys/random.h>

#define BUCKET_US 100
#define BUCKET_COUNT 100000
#define MAX_LENGTH_COUNT 100000
#define MAX_PROMPT_BYTES (1 << 20)
#define DRAIN_SPREAD_US 1000000
#define DRAIN_TIMEOUT_US 20000000
#define PROMPT_LINE "    total = compute_sum(values, \\\"key\\\")  # The quick brown fox.\\n"

typedef enum { UNUSED, IDLE, READING_HEAD, READING_CHUNKS, READING_BODY } State;

typedef struct {
  State state;
  SSL *tls;
  Buffer request, input, events;
  size_t sent_size;
  long body_size;
  bool awaits_writable, is_refused, keeps_alive, has_finish_reason, has_done_event;
  int seed, token_count, received_count, cancel_after_count;
  int64_t scheduled_us, last_token_us, longest_gap_us;
} Connection;

typedef uint32_t Histogram[BUCKET_COUNT];

static Connection connections[MAX_DESCRIPTORS];
static int idle_descriptors[MAX_DESCRIPTORS];
static uint16_t idle_head, idle_tail;
static struct { int prompt_bytes, token_count; } lengths[MAX_LENGTH_COUNT];
static Buffer prompt_text;
static SSL_CTX *tls_context;
static int epoll, first_port, last_port, connect_count, length_count, open_count;
static bool reconnects, is_streaming;
static double cancelled_share;
static int64_t now_us, window_start_us, window_end_us;
static Histogram ttfts, delays, gaps, refusal_times;
/* The first four cover the window, and the next three the whole run. */
static struct { long tokens, event_bytes, reads, requests, all_requests, refusals, errors, open_streams; } counts;

static bool is_in_window(int64_t time_us) { return window_start_us <= time_us && time_us < window_end_us; }

static void record_duration(Histogram histogram, int64_t duration_us) {
  int64_t bucket = duration_us < 0 ? 0 : duration_us / BUCKET_US;
  histogram[bucket < BUCKET_COUNT ? bucket : BUCKET_COUNT - 1]++;
}

static void close_connection(Connection *connection) {
  open_count -= connection->state > IDLE;
  SSL_free(connection->tls);
  free_buffer(&connection->request);
  free_buffer(&connection->input);
  free_buffer(&connection->events);
  *connection = (Connection){0};
  close(connection - connections);
}

static void fail_request(Connection *connection, const char *cause) {
  if (connection->state > IDLE && counts.errors++ < 3)
    fprintf(stderr, "%s after %d of %d tokens: %.300s\n", cause, connection->received_count,
            connection->token_count, connection->input.size ? connection->input.data : "");
  close_connection(connection);
}

static void end_request(Connection *connection) {
  if (connection->received_count > 1 && now_us >= window_start_us) record_duration(gaps, connection->longest_gap_us);
  if (!connection->keeps_alive || connection->received_count >= connection->cancel_after_count)
    return close_connection(connection);
  open_count--;
  connection->state = IDLE;
  connection->input.size = 0;
  idle_descriptors[idle_tail++] = connection - connections;
}

static void send_request(Connection *connection) {
  int descriptor = connection - connections;
  char *data = connection->request.data + connection->sent_size;
  int size = connection->request.size - connection->sent_size;
  int sent = connection->tls ? SSL_write(connection->tls, data, size) : send(descriptor, data, size, 0);
  bool awaits_writable = sent < size;
  if (sent > 0) {
    connection->sent_size += sent;
  } else if (connection->tls) {
    int error = SSL_get_error(connection->tls, sent);
    if (error != SSL_ERROR_WANT_READ && error != SSL_ERROR_WANT_WRITE) return fail_request(connection, "TLS failed");
    awaits_writable = error == SSL_ERROR_WANT_WRITE;
  } else if (errno != EAGAIN) {
    return fail_request(connection, "send failed");
  }
  if (awaits_writable != connection->awaits_writable)
    watch_descriptor(epoll, EPOLL_CTL_MOD, descriptor, EPOLLIN | (awaits_writable ? EPOLLOUT : 0));
  connection->awaits_writable = awaits_writable;
  if (sent == size) free_buffer(&connection->request);
}

static Connection *acquire_connection(void) {
  while (idle_head != idle_tail) {
    Connection *connection = &connections[idle_descriptors[idle_head++]];
    if (connection->state == IDLE) return connection;
  }
  int descriptor = create_socket(SOCK_NONBLOCK);
  struct sockaddr_in address = make_loopback_address(first_port + connect_count++ % (last_port - first_port + 1));
  connect(descriptor, (struct sockaddr *)&address, sizeof address);
  watch_descriptor(epoll, EPOLL_CTL_ADD, descriptor, EPOLLIN);
  if (tls_context) {
    SSL *tls = connections[descriptor].tls = SSL_new(tls_context);
    SSL_set_fd(tls, descriptor);
    SSL_set_connect_state(tls);
  }
  return &connections[descriptor];
}

static void format_request(Connection *connection, int prompt_bytes) {
  char head[512], body_start[256], body_end[32];
  prompt_bytes -= prompt_bytes % strlen(PROMPT_LINE);
  int body_size = prompt_bytes + sprintf(body_end, SEED_MARKER "%04x\"}]}", connection->seed);
  body_size += sprintf(body_start,
                       "{\"model\":\"bench\",\"stream\":%s,\"max_tokens\":%d,\"user\":\"user-%d\","
                       "\"messages\":[{\"role\":\"user\",\"content\":\"",
                       is_streaming ? "true" : "false", connection->token_count, connection->seed);
  long unix_ms = read_clock_ns(CLOCK_REALTIME) / 1000000;
  sprintf(head,
          "POST /v1/chat/completions HTTP/1.1\r\nHost: 127.0.0.1\r\nUser-Agent: generator\r\nAccept: */*\r\n"
          "Authorization: Bearer benchmark-api-key\r\nContent-Type: application/json\r\n"
          "Idempotency-Key: %08lx-%04lx-7%03lx-8%03lx-%06lx%06lx\r\nContent-Length: %d\r\n\r\n",
          unix_ms >> 16, unix_ms & 0xffff, lrand48() >> 19, lrand48() >> 19, lrand48() >> 7, lrand48() >> 7, body_size);
  append_string(&connection->request, head);
  append_string(&connection->request, body_start);
  append_bytes(&connection->request, prompt_text.data, prompt_bytes);
  append_string(&connection->request, body_end);
}

/* An answer that would outlast the window is shortened, so that it too ends and is checked. */
static void start_request(int64_t scheduled_us, int prompt_bytes, int token_count) {
  int max_count = 1 + (window_end_us + drand48() * DRAIN_SPREAD_US - scheduled_us) / STEP_US;
  if (token_count > max_count) token_count = max_count;
  Connection *connection = acquire_connection();
  *connection = (Connection){
      .state = READING_HEAD,
      .tls = connection->tls,
      .input = connection->input,
      .events = connection->events,
      .seed = lrand48() & 0xffff,
      .token_count = token_count,
      .cancel_after_count = drand48() < cancelled_share ? 1 + drand48() * (token_count - 1) : INT32_MAX,
      .scheduled_us = scheduled_us,
  };
  open_count++;
  counts.all_requests++;
  counts.requests += is_in_window(scheduled_us);
  format_request(connection, prompt_bytes);
  send_request(connection);
}

static bool check_token(Connection *connection, const char *token) {
  if (parse_hex(token, 4) != ((connection->seed + connection->received_count++) & 0xffff)) return false;
  counts.tokens += is_in_window(now_us);
  bool is_due_now = is_streaming || connection->received_count == connection->token_count;
  if (is_due_now && is_in_window(now_us)) record_duration(delays, (int32_t)(now_us - parse_hex(token + 4, 8)));
  if (connection->received_count == 1) {
    if (is_streaming && is_in_window(connection->scheduled_us))
      record_duration(ttfts, now_us - connection->scheduled_us - FIRST_TOKEN_US);
  } else if (now_us - connection->last_token_us > connection->longest_gap_us) {
    connection->longest_gap_us = now_us - connection->last_token_us;
  }
  connection->last_token_us = now_us;
  return true;
}

/* Checks one event, or the body of a non-streaming answer. json ends with a NUL byte. */
static bool check_json(Connection *connection, const char *json) {
  const char *content = strstr(json, "\"content\":\"");
  if (content) {
    content += strlen("\"content\":\"");
    const char *end = strchr(content, '"');
    if (!end || (end - content) % TOKEN_BYTES || connection->has_finish_reason) return false;
    for (; content < end; content += TOKEN_BYTES)
      if (!check_token(connection, content)) return false;
  }
  connection->has_finish_reason = strstr(content ? content : json, "\"finish_reason\":\"length\"");
  return content || connection->has_finish_reason;
}

static bool check_events(Connection *connection) {
  char *event = connection->events.data;
  for (char *end; (end = strstr(event, "\n\n")); event = end + 2) {
    *end = 0;
    if (*event == ':') continue;
    if (connection->has_done_event || strncmp(event, "data: ", 6)) return false;
    connection->has_done_event = !strcmp(event, "data: [DONE]");
    if (!connection->has_done_event && !check_json(connection, event)) return false;
    if (!connection->has_finish_reason && is_in_window(now_us)) counts.event_bytes += end + 2 - event;
  }
  consume_bytes(&connection->events, event - connection->events.data);
  return true;
}

static void end_answer(Connection *connection) {
  bool has_marker = connection->has_finish_reason && connection->has_done_event == is_streaming;
  if (has_marker && connection->received_count == connection->token_count) return end_request(connection);
  fail_request(connection, "incomplete answer");
}

static void parse_head(Connection *connection) {
  char *head = connection->input.data, *end = strstr(head, "\r\n\r\n");
  if (!end) return;
  int status = atoi(head + strlen("HTTP/1.1 "));
  connection->is_refused = (status == 429 || status == 503) && strcasestr(head, "retry-after:");
  if (status != 200 && !connection->is_refused) return fail_request(connection, "unexpected status");
  connection->keeps_alive = !reconnects && !strcasestr(head, "connection: close");
  connection->body_size = find_content_length(head, end);
  connection->state = connection->body_size < 0 ? READING_CHUNKS : READING_BODY;
  consume_bytes(&connection->input, end + 4 - head);
}

static void parse_body(Connection *connection) {
  if ((long)connection->input.size < connection->body_size) return;
  if (connection->is_refused) {
    counts.refusals++;
    record_duration(refusal_times, now_us - connection->scheduled_us);
    return end_request(connection);
  }
  if (!check_json(connection, connection->input.data)) return fail_request(connection, "wrong body");
  end_answer(connection);
}

static void parse_chunks(Connection *connection) {
  char *chunk = connection->input.data, *end = chunk + connection->input.size;
  for (char *line_end; (line_end = strstr(chunk, "\r\n"));) {
    long size = strtol(chunk, NULL, 16);
    char *data = line_end + 2;
    if (end - data < size + 2) break;
    if (memcmp(data + size, "\r\n", 2)) return fail_request(connection, "wrong chunk size");
    if (size == 0) return end_answer(connection);
    append_bytes(&connection->events, data, size);
    if (!check_events(connection)) return fail_request(connection, "wrong event");
    chunk = data + size + 2;
  }
  consume_bytes(&connection->input, chunk - connection->input.data);
  if (connection->received_count >= connection->cancel_after_count) end_request(connection);
}

static void read_response(Connection *connection) {
  static char data[1 << 17];
  int size = connection->tls ? SSL_read(connection->tls, data, sizeof data)
                             : recv(connection - connections, data, sizeof data, 0);
  if (size <= 0) {
    bool would_block = connection->tls ? SSL_get_error(connection->tls, size) == SSL_ERROR_WANT_READ
                                       : size < 0 && errno == EAGAIN;
    if (!would_block) fail_request(connection, "connection closed");
    return;
  }
  now_us = get_time_us();
  counts.reads += is_in_window(now_us);
  append_bytes(&connection->input, data, size);
  if (connection->state == READING_HEAD) parse_head(connection);
  if (connection->state == READING_CHUNKS) parse_chunks(connection);
  else if (connection->state == READING_BODY) parse_body(connection);
}

static void poll_connections(void) {
  static struct epoll_event events[256];
  int event_count = epoll_wait(epoll, events, 256, 0);
  for (int i = 0; i < event_count; i++) {
    Connection *connection = &connections[events[i].data.fd];
    if (connection->request.size) send_request(connection);
    else read_response(connection);
  }
  if (event_count < 64) usleep(200);
}

static void read_lengths(const char *path) {
  FILE *file = fopen(path, "r");
  while (file && length_count < MAX_LENGTH_COUNT &&
         fscanf(file, "%d %d", &lengths[length_count].prompt_bytes, &lengths[length_count].token_count) == 2 &&
         lengths[length_count].prompt_bytes <= MAX_PROMPT_BYTES)
    length_count++;
  if (!length_count) {
    fprintf(stderr, "%s has no lengths\n", path);
    exit(1);
  }
}

/* During preload_us, extra requests stand for those that would still be open had the load begun earlier.
 * That reaches the steady state sooner than one answer's duration. */
static void generate_load(double rate, int64_t preload_us) {
  int64_t started_us = get_time_us(), preload_end_us = started_us + preload_us;
  double arrival_us = started_us, extra_arrival_us = started_us;
  int64_t missing_us = (int64_t)lengths[0].token_count * STEP_US - preload_us;
  while ((now_us = get_time_us()) < window_end_us) {
    for (; arrival_us <= now_us; arrival_us -= log(1 - drand48()) * 1e6 / rate) {
      int index = lrand48() % length_count;
      start_request(arrival_us, lengths[index].prompt_bytes, lengths[index].token_count);
    }
    for (; extra_arrival_us <= now_us && extra_arrival_us < preload_end_us && missing_us > 0;
         extra_arrival_us += 1e6 / rate * preload_us / missing_us) {
      int token_count = 1 + (preload_end_us + drand48() * missing_us - extra_arrival_us) / STEP_US;
      start_request(extra_arrival_us, lengths[lrand48() % length_count].prompt_bytes, token_count);
    }
    poll_connections();
  }
  counts.open_streams = open_count;
  while (open_count && get_time_us() < window_end_us + DRAIN_TIMEOUT_US) poll_connections();
  for (int i = 0; i < MAX_DESCRIPTORS; i++)
    if (connections[i].state > IDLE) fail_request(&connections[i], "timeout");
}

static void print_histogram(const char *name, Histogram histogram) {
  const char *separator = "";
  printf("\"%s\":{", name);
  for (int i = 0; i < BUCKET_COUNT; i++) {
    if (!histogram[i]) continue;
    printf("%s\"%d\":%u", separator, (i + 1) * BUCKET_US, histogram[i]);
    separator = ",";
  }
  printf("},");
}

int main(int argument_count, char **arguments) {
  if (argument_count != 11) return fprintf(stderr, "expected 10 arguments; see generator.c\n"), 2;
  long seed;
  if (getrandom(&seed, sizeof seed, 0) < 0) return perror("getrandom"), 1;
  srand48(seed);
  signal(SIGPIPE, SIG_IGN);
  sscanf(arguments[1], "%d-%d", &first_port, &last_port);
  read_lengths(arguments[2]);
  window_start_us = atoll(arguments[5]);
  window_end_us = atoll(arguments[6]);
  if (strcmp(arguments[7], "none")) {
    tls_context = SSL_CTX_new(TLS_client_method());
    SSL_CTX_set1_groups_list(tls_context, arguments[7]);
  }
  reconnects = atoi(arguments[8]);
  is_streaming = atoi(arguments[9]);
  cancelled_share = atof(arguments[10]);
  while (prompt_text.size < MAX_PROMPT_BYTES) append_string(&prompt_text, PROMPT_LINE);
  epoll = epoll_create1(0);

  generate_load(atof(arguments[3]), atoll(arguments[4]));

  printf("{");
  print_histogram("ttfts_us", ttfts);
  print_histogram("delays_us", delays);
  print_histogram("gaps_us", gaps);
  print_histogram("refusal_times_us", refusal_times);
  printf("\"counts\":{\"tokens\":%ld,\"event_bytes\":%ld,\"reads\":%ld,\"requests\":%ld,\"all_requests\":%ld,"
         "\"refusals\":%ld,\"errors\":%ld,\"open_streams\":%ld}}\n",
         counts.tokens, counts.event_bytes, counts.reads, counts.requests, counts.all_requests, counts.refusals,
         counts.errors, counts.open_streams);
}
