/* Copies IPv4 packets between two TUN devices, applying each link's loss, rate and delay.
 *
 * Usage: delay_line INNER_TUN_FD OUTER_TUN_FD SHARED_MEMORY_FD HARNESS_PID_FD BATCH_INTERVAL_US
 *
 * One process is one shard. The low bits of the address on the inner side select the link. A packet
 * is never delivered early, and never overtakes an earlier one of its link and direction.
 * Timed wake-ups fall on multiples of BATCH_INTERVAL_US, so that all shards deliver together.
 */
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <netinet/ip.h>
#include <poll.h>
#include <stdbool.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <time.h>
#include <unistd.h>

/* tun.py defines MAX_LINK_COUNT, QUEUE_LIMIT_MS, BUCKET_COUNT and BUCKET_WIDTH_US. */
enum { MTU_BYTES = 1500, MAX_PACKET_COUNT = 65536, READ_BATCH_SIZE = 64, TICK_NS = 200000 };
enum { UPLINK, DOWNLINK };

/* The structures of tun.py have the same layout as these two. */
struct profile {
    uint32_t delay_us, loss_ppm, rate_kbit[2];
};
struct shared_memory {
    uint64_t link_count, overflow_count;
    uint64_t lateness_histogram[BUCKET_COUNT];
    struct profile profiles[MAX_LINK_COUNT];
};

struct packet {
    int64_t read_delay_ns; /* Upper bound on the time spent in the device's queue. */
    int direction, size;
    unsigned char data[];
};
struct heap_entry {
    int64_t due_ns;
    struct packet *packet;
};
struct link_state {
    int64_t idle_at_ns, last_due_ns;
};

static volatile struct shared_memory *shared;
static int source_fds[2]; /* By direction. The destination is the other one. */
static int64_t empty_at_ns[2]; /* When each source was last known to be empty. */
static struct link_state link_states[MAX_LINK_COUNT][2];
static struct heap_entry heap[MAX_PACKET_COUNT];
static int heap_size;

static int64_t get_time_ns(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1000000000LL + now.tv_nsec;
}

static void push_entry(struct heap_entry entry) {
    int index = heap_size++;
    for (; index > 0 && heap[(index - 1) / 2].due_ns > entry.due_ns; index = (index - 1) / 2)
        heap[index] = heap[(index - 1) / 2];
    heap[index] = entry;
}

static struct heap_entry pop_entry(void) {
    struct heap_entry first = heap[0], last = heap[--heap_size];
    int index = 0;
    for (int child = 1; child < heap_size; index = child, child = 2 * child + 1) {
        if (child + 1 < heap_size && heap[child + 1].due_ns < heap[child].due_ns) child++;
        if (last.due_ns <= heap[child].due_ns) break;
        heap[index] = heap[child];
    }
    heap[index] = last;
    return first;
}

/* Returns when the packet must be delivered, or 0 if its link drops it. */
static int64_t compute_due_ns(const struct iphdr *header, int size, int direction, int64_t now_ns) {
    uint32_t index = ntohl(direction == UPLINK ? header->saddr : header->daddr) % MAX_LINK_COUNT;
    if (index >= shared->link_count) index = 0;
    struct profile profile = shared->profiles[index];
    struct link_state *state = &link_states[index][direction];

    if (drand48() * 1e6 < profile.loss_ppm) return 0;
    int64_t start_ns = state->idle_at_ns > now_ns ? state->idle_at_ns : now_ns;
    if (start_ns - now_ns > QUEUE_LIMIT_MS * 1000000LL) return 0;
    state->idle_at_ns = start_ns + size * 8000000LL / profile.rate_kbit[direction];
    int64_t due_ns = state->idle_at_ns + profile.delay_us * 1000LL;
    state->last_due_ns = due_ns > state->last_due_ns ? due_ns : state->last_due_ns + 1;
    return state->last_due_ns;
}

/* Returns whether the source may hold more packets. */
static bool read_packets(int direction) {
    union {
        struct iphdr header;
        unsigned char data[MTU_BYTES];
    } buffer;
    for (int count = 0; count < READ_BATCH_SIZE; count++) {
        int size = read(source_fds[direction], &buffer, sizeof buffer);
        int64_t now_ns = get_time_ns();
        if (size < 0) {
            empty_at_ns[direction] = now_ns;
            return false;
        }
        if (buffer.header.version != 4) continue;
        int64_t due_ns = compute_due_ns(&buffer.header, size, direction, now_ns);
        if (due_ns == 0) continue;
        struct packet *packet = heap_size < MAX_PACKET_COUNT ? malloc(sizeof *packet + size) : NULL;
        if (packet == NULL) {
            shared->overflow_count++;
            continue;
        }
        *packet = (struct packet){now_ns - empty_at_ns[direction], direction, size};
        memcpy(packet->data, buffer.data, size);
        push_entry((struct heap_entry){due_ns, packet});
    }
    return true;
}

static void write_due_packets(void) {
    for (int64_t now_ns; heap_size > 0 && heap[0].due_ns <= (now_ns = get_time_ns());) {
        struct heap_entry entry = pop_entry();
        struct packet *packet = entry.packet;
        int64_t bucket = (now_ns - entry.due_ns + packet->read_delay_ns) / (BUCKET_WIDTH_US * 1000);
        shared->lateness_histogram[bucket < BUCKET_COUNT ? bucket : BUCKET_COUNT - 1]++;
        if (write(source_fds[!packet->direction], packet->data, packet->size) < 0)
            shared->overflow_count++;
        free(packet);
    }
}

/* Returns whether the harness is still running. A fixed tick costs less than a wake-up per packet. */
static bool wait_for_work(int harness_fd, int64_t batch_interval_ns) {
    struct pollfd descriptors[] = {
        {harness_fd, POLLIN, 0}, {source_fds[UPLINK], POLLIN, 0}, {source_fds[DOWNLINK], POLLIN, 0}};
    if (heap_size > 0) {
        int64_t padding_ns = batch_interval_ns - (get_time_ns() + TICK_NS) % batch_interval_ns;
        ppoll(descriptors, 1, &(struct timespec){0, TICK_NS + padding_ns}, NULL);
    } else {
        ppoll(descriptors, 3, NULL, NULL);
        empty_at_ns[UPLINK] = empty_at_ns[DOWNLINK] = get_time_ns();
    }
    return descriptors[0].revents == 0;
}

int main(int argument_count, char **arguments) {
    if (argument_count != 6) return 2;
    source_fds[UPLINK] = atoi(arguments[1]);
    source_fds[DOWNLINK] = atoi(arguments[2]);
    shared = mmap(NULL, sizeof *shared, PROT_READ | PROT_WRITE, MAP_SHARED, atoi(arguments[3]), 0);
    if (shared == MAP_FAILED) {
        perror("delay_line: mmap");
        return 1;
    }
    prctl(PR_SET_NAME, "delay_line");
    srand48(get_time_ns());
    while (wait_for_work(atoi(arguments[4]), 1000LL * atoi(arguments[5]))) {
        for (bool has_backlog = true; has_backlog;) {
            has_backlog = read_packets(UPLINK);
            has_backlog |= read_packets(DOWNLINK);
            write_due_packets();
        }
    }
    return 0;
}
