/* The whole of a guest's work: it writes to every virtio disk, reads everything back, and reports on the console.
 *
 *   tick N longest_ms MS sweeps A B ...    five times a second: the longest write since the last line, and for each
 *                                          disk how often it has been read through
 *   WRONG ...                              a request has failed, or a block is not what was last written to it
 */
#define _GNU_SOURCE
#include <fcntl.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

enum { BLOCK = 4096, BLOCKS = 1024, RUN = 16, WORDS = BLOCK / 8, MOST_DISKS = 8, TICK_US = 200000 };

struct disk {
    char path[16];
    int file;
    uint64_t versions[BLOCKS];
    atomic_long sweeps;
};

static struct disk disks[MOST_DISKS];
static atomic_long longest_us;

static long now_us(clockid_t clock) {
    struct timespec time;
    clock_gettime(clock, &time);
    return time.tv_sec * 1000000 + time.tv_nsec / 1000;
}

static void wrong(const struct disk *disk, const char *what, int block) {
    printf("WRONG %s: %s, block %d\n", disk->path, what, block);
    pthread_exit(NULL);
}

static void fill(uint64_t *words, const struct disk *disk, int block) {
    for (int word = 0; word < WORDS; word++)
        words[word] = disk->versions[block] * 0x9e3779b97f4a7c15 + ((disk - disks) * BLOCKS + block) * WORDS + word;
}

static void put(struct disk *disk, uint64_t *buffer, int first, int count, uint64_t version) {
    for (int at = 0; at < count; at++) {
        disk->versions[first + at] = version;
        fill(buffer + at * WORDS, disk, first + at);
    }
    long began = now_us(CLOCK_MONOTONIC);
    if (pwrite(disk->file, buffer, count * BLOCK, (off_t)first * BLOCK) != count * BLOCK) wrong(disk, "a write failed", first);
    if (version % 8 == 0 && fdatasync(disk->file)) wrong(disk, "a flush failed", first);
    long took = now_us(CLOCK_MONOTONIC) - began, longest = longest_us;
    while (took > longest && !atomic_compare_exchange_weak(&longest_us, &longest, took)) {}
}

static void check(const struct disk *disk, uint64_t *buffer, int first) {
    uint64_t expected[WORDS];
    if (pread(disk->file, buffer, RUN * BLOCK, (off_t)first * BLOCK) != RUN * BLOCK) wrong(disk, "a read failed", first);
    for (int at = 0; at < RUN; at++) {
        fill(expected, disk, first + at);
        if (memcmp(expected, buffer + at * WORDS, BLOCK)) wrong(disk, "other bytes than were written", first + at);
    }
}

static void *work(void *argument) {
    struct disk *disk = argument;
    uint64_t *buffer = aligned_alloc(BLOCK, RUN * BLOCK);
    uint64_t version = now_us(CLOCK_REALTIME); /* so that no two boots write the same */
    unsigned seed = version;
    for (int first = 0; first < BLOCKS; first += RUN) put(disk, buffer, first, RUN, ++version);
    for (;; disk->sweeps++)
        for (int first = 0; first < BLOCKS; first += RUN) {
            put(disk, buffer, rand_r(&seed) % (BLOCKS - 3), 1 + rand_r(&seed) % 4, ++version);
            check(disk, buffer, first);
        }
}

int main(void) {
    setlinebuf(stdout);
    for (long tick = 0, count = 0;; tick++) {
        for (pthread_t thread; count < MOST_DISKS; count++) {
            struct disk *disk = &disks[count];
            sprintf(disk->path, "/dev/vd%c", (int)('a' + count));
            if ((disk->file = open(disk->path, O_RDWR | O_DIRECT)) < 0) break;
            pthread_create(&thread, NULL, work, disk);
        }
        printf("tick %ld longest_ms %ld sweeps", tick, atomic_exchange(&longest_us, 0) / 1000);
        for (int index = 0; index < count; index++) printf(" %ld", (long)disks[index].sweeps);
        printf("\n");
        usleep(TICK_US);
    }
}
