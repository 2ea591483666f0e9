/* Shared by the load generator and the peers' backend. */
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <errno.h>
#include <math.h>
#include <netinet/tcp.h>
#include <signal.h>
#include <stdbool.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/socket.h>
#include <time.h>
#include <unistd.h>

#define MAX_DESCRIPTORS 65536
#define STEP_US 33333
#define FIRST_TOKEN_US 100000

/* A prompt ends with SEED_MARKER and a seed of 4 hex digits. Token i of its answer is seed + i in 4 hex
 * digits, then the low 32 bits of the CLOCK_MONOTONIC microsecond at which the token was due, in 8. */
#define SEED_MARKER "@@"
#define TOKEN_BYTES 12

typedef struct {
  char *data;
  size_t size, capacity;
} Buffer;

/* The data is always followed by a NUL byte. */
static inline void append_bytes(Buffer *buffer, const void *data, size_t size) {
  if (buffer->size + size >= buffer->capacity) {
    buffer->capacity = 2 * (buffer->size + size) + 1;
    buffer->data = realloc(buffer->data, buffer->capacity);
  }
  memcpy(buffer->data + buffer->size, data, size);
  buffer->size += size;
  buffer->data[buffer->size] = 0;
}

static inline void append_string(Buffer *buffer, const char *text) { append_bytes(buffer, text, strlen(text)); }

static inline void consume_bytes(Buffer *buffer, size_t size) {
  if (size == 0) return;
  buffer->size -= size;
  memmove(buffer->data, buffer->data + size, buffer->size + 1);
}

static inline void free_buffer(Buffer *buffer) {
  free(buffer->data);
  *buffer = (Buffer){0};
}

static inline int64_t read_clock_ns(clockid_t clock) {
  struct timespec time;
  clock_gettime(clock, &time);
  return time.tv_sec * 1000000000LL + time.tv_nsec;
}

static inline int64_t get_time_us(void) { return read_clock_ns(CLOCK_MONOTONIC) / 1000; }

static inline uint32_t parse_hex(const char *digits, int width) {
  uint32_t value = 0;
  for (int i = 0; i < width; i++) value = value * 16 + (digits[i] <= '9' ? digits[i] - '0' : digits[i] - 'a' + 10);
  return value;
}

static inline void append_hex(Buffer *buffer, uint32_t value, int width) {
  char digits[8];
  for (int i = width - 1; i >= 0; i--, value >>= 4) digits[i] = "0123456789abcdef"[value & 15];
  append_bytes(buffer, digits, width);
}

/* Returns the value of Content-Length in head, or -1. */
static inline long find_content_length(char *head, char *head_end) {
  char saved = *head_end;
  *head_end = 0;
  char *field = strcasestr(head, "content-length:");
  *head_end = saved;
  return field ? atol(field + strlen("content-length:")) : -1;
}

static inline struct sockaddr_in make_loopback_address(int port) {
  return (struct sockaddr_in){
      .sin_family = AF_INET, .sin_port = htons(port), .sin_addr.s_addr = htonl(INADDR_LOOPBACK)};
}

static inline int create_socket(int flags) {
  int descriptor = socket(AF_INET, SOCK_STREAM | flags, 0), enabled = 1;
  if (descriptor < 0 || descriptor >= MAX_DESCRIPTORS) {
    fprintf(stderr, "cannot create socket %d: %s\n", descriptor, strerror(errno));
    exit(1);
  }
  setsockopt(descriptor, IPPROTO_TCP, TCP_NODELAY, &enabled, sizeof enabled);
  return descriptor;
}

static inline void watch_descriptor(int epoll, int operation, int descriptor, int events) {
  epoll_ctl(epoll, operation, descriptor, &(struct epoll_event){.events = events, .data.fd = descriptor});
}
