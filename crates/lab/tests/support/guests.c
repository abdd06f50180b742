// Guests that check every byte, and reconnect and repeat open requests as QEMU does. Commands come on stdin.
#define _GNU_SOURCE
#include <endian.h>
#include <errno.h>
#include <fcntl.h>
#include <poll.h>
#include <pthread.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <time.h>
#include <unistd.h>
typedef uint64_t u64;
typedef uint32_t u32;
typedef uint16_t u16;
typedef struct {
  int used, sent, type, n;
  u32 at, ver;
  double t;
} Req;
typedef struct {
  int id;
  volatile int on, depth, n, wpct, flush, target, verify, fd, gone;
  volatile double rate;
  char sock[108], name[200];
  u32 blocks, *ver, next, cur;
  char *busy;
  Req q[128];
  volatile u64 w, r, wb, err, bad, conns;
  volatile double worst, rworst, alive;
  u64 rng;
  volatile int steps, step, seed, lo, span;
  volatile double began, took;
  char *image;
} G;
static G *gs[8192];
static char *image;
static double now() {
  struct timespec t;
  clock_gettime(CLOCK_MONOTONIC, &t);
  return t.tv_sec + t.tv_nsec / 1e9;
}
static u64 rnd(u64 *s) {
  u64 z = (*s += 0x9e3779b97f4a7c15);
  z = (z ^ z >> 30) * 0xbf58476d1ce4e5b9;
  z = (z ^ z >> 27) * 0x94d049bb133111eb;
  return z ^ z >> 31;
}
static void fill(u64 *b, u64 id, u64 at, u64 ver) {
  if (!ver) {
    char *from = gs[id]->image ?: image;
    if (from)
      memcpy(b, from + at * 4096, 4096);
    else
      memset(b, 0, 4096);
    return;
  }
  u64 s = id << 52 ^ at << 28 ^ ver;
  s = rnd(&s) | 1;
  b[0] = id;
  b[1] = at;
  b[2] = ver;
  for (int i = 3; i < 512; i++)
    s ^= s << 13, s ^= s >> 7, s ^= s << 17, b[i] = i < RANDOM_WORDS ? s : 7;
}
static int all(G *g, int fd, char *p, int n, int target) {
  while (n) {
    struct pollfd f = {fd, POLLIN};
    if (g->target != target)
      return 0;
    if (poll(&f, 1, 200) < 1)
      continue;
    int k = read(fd, p, n);
    if (k <= 0)
      return 0;
    p += k;
    n -= k;
  }
  return 1;
}
static int dial(G *g, int target) {
  struct sockaddr_un a = {AF_UNIX};
  strcpy(a.sun_path, g->sock);
  int fd = socket(AF_UNIX, SOCK_STREAM, 0), l = strlen(g->name);
  char b[300];
  if (connect(fd, (void *)&a, sizeof a) || !all(g, fd, b, 18, target))
    return close(fd), -1;
  *(u32 *)b = htobe32(3);
  memcpy(b + 4, "IHAVEOPT", 8);
  *(u32 *)(b + 12) = htobe32(1);
  *(u32 *)(b + 16) = htobe32(l);
  memcpy(b + 20, g->name, l);
  if (send(fd, b, 20 + l, MSG_NOSIGNAL) < 0 || !all(g, fd, b, 10, target))
    return close(fd), -1;
  fcntl(fd, F_SETFL, O_NONBLOCK);
  return fd;
}
static void *run(void *arg) {
  G *g = arg;
  char *out = malloc(28 + (1 << 20)), *in = malloc(16 + (1 << 20));
  u64 want[512];
  int on = 0, oa = 0, ia = 0, target = 0, since = 0;
  double due = now();
  for (;;) {
    if (g->fd >= 0 && g->target != target)
      close(g->fd), g->fd = -1;
    if (g->fd < 0) {
      target = g->target;
      if (g->gone || (g->fd = dial(g, target)) < 0) {
        usleep(250000);
        if (g->gone || !g->on)
          g->alive = now();
        continue;
      }
      if (g->conns++ && g->on && now() - g->alive > g->rworst)
        g->rworst = now() - g->alive;
      on = oa = ia = 0;
      for (int i = 0; i < 128; i++)
        g->q[i].sent = 0;
    }
    g->alive = now();
    int open = 0;
    for (int i = 0; i < 128; i++)
      open += g->q[i].used;
    for (int tries = 0; tries < 200 && open < (g->verify ? 16 : g->depth) && (g->verify || g->on && now() >= due);
         tries++) {
      Req r = {1, 0, rnd(&g->rng) % 100 < g->wpct, g->n, 0, 0, now()};
      if (g->verify) {
        if (g->verify == 1 && open)
          break;
        g->verify = 2;
        while (g->cur < g->blocks && !g->ver[g->cur])
          g->cur++;
        if (g->cur >= g->blocks) {
          if (!open)
            g->verify = 0;
          break;
        }
        r.type = 0, r.at = g->cur, r.n = 0;
        while (r.n < 64 && g->cur < g->blocks && g->ver[g->cur])
          r.n++, g->cur++;
      } else if (g->steps && !r.type) {
        if (g->step >= g->steps) {
          if (!open)
            g->took = now() - g->began, g->steps = g->on = 0;
          break;
        }
        u64 s = (u64)g->seed << 32 | g->step;
        r.at = g->lo + (g->seed ? rnd(&s) : g->step * 1000003ull) % ((g->span ?: g->blocks) / r.n) * r.n;
        if (memchr(g->busy + r.at, 1, r.n)) {
          if (open)
            break;
        }
        g->step++;
      } else if (g->flush && since >= g->flush)
        r.type = 3, r.n = 0, since = 0;
      else {
        r.at = rnd(&g->rng) % (g->blocks / r.n) * r.n;
        if (!r.type && g->cur < g->blocks - r.n && rnd(&g->rng) & 1)
          r.at = g->cur;
        if (memchr(g->busy + r.at, 1, r.n))
          continue;
      }
      memset(g->busy + r.at, 1, r.n);
      if (r.type == 1)
        r.ver = ++g->next, since++;
      int i = 0;
      while (g->q[i].used)
        i++;
      g->q[i] = r;
      open++;
      if (g->rate)
        due = (due < now() - 1 ? now() - 1 : due) + 1 / g->rate;
    }
    if (oa == on) {
      Req *r = 0;
      for (int i = 0; i < 128; i++)
        if (g->q[i].used && !g->q[i].sent && (!r || g->q[i].t < r->t))
          r = g->q + i;
      if (r) {
        r->sent = 1;
        *(u32 *)out = htobe32(0x25609513);
        *(u32 *)(out + 4) = htobe32(r->type);
        *(u64 *)(out + 8) = r - g->q;
        *(u64 *)(out + 16) = htobe64(r->at * 4096ull);
        *(u32 *)(out + 24) = htobe32(r->n * 4096);
        oa = 0, on = 28;
        if (r->type == 1)
          for (int k = 0; k < r->n; k++)
            fill(want, g->id, r->at + k, r->ver), memcpy(out + on, want, 4096), on += 4096;
      }
    }
    int ms = g->on && open < g->depth && !(g->steps && g->step >= g->steps && open) ? (due - now()) * 1000 + 1 : 200;
    struct pollfd f = {g->fd, POLLIN | (oa < on ? POLLOUT : 0)};
    poll(&f, 1, ms < 1 ? 1 : ms > 200 ? 200 : ms);
    if (f.revents & POLLOUT) {
      int k = send(g->fd, out + oa, on - oa, MSG_NOSIGNAL);
      if (k > 0)
        oa += k;
    }
    while (f.revents & ~POLLOUT) {
      Req *r = ia >= 16 ? g->q + (*(u64 *)(in + 8) & 127) : 0;
      int need = 16 + (r && !r->type && !*(u32 *)(in + 4) ? r->n * 4096 : 0);
      if (ia < need) {
        int k = read(g->fd, in + ia, need - ia);
        if (k < 0 && errno == EAGAIN)
          break;
        if (k <= 0) {
          close(g->fd), g->fd = -1;
          break;
        }
        ia += k;
        continue;
      }
      ia = 0;
      u32 e = be32toh(*(u32 *)(in + 4));
      if (e == 108) {
        close(g->fd), g->fd = -1;
        break;
      }
      if (e && g->err++ < 3)
        fprintf(stderr, "ERROR guest %d type %d block %u errno %u\n", g->id, r->type, r->at, e);
      for (int k = 0; k < r->n; k++) {
        u32 at = r->at + k;
        u64 *b = (u64 *)(in + 16 + k * 4096);
        g->busy[at] = 0;
        if (r->type == 1)
          g->ver[at] = e ? -1 : r->ver;
        else if (!e && g->ver[at] != -1 && (fill(want, g->id, at, g->ver[at]), memcmp(want, b, 4096)) && g->bad++ < 3)
          fprintf(stderr, "WRONG guest %d block %u version %u, found guest %lu block %lu version %lu\n", g->id, at,
                  g->ver[at], b[0], b[1], b[2]);
      }
      double took = now() - r->t;
      if (r->type) {
        g->w++, g->wb += r->n * 4096;
        if (took > g->worst)
          g->worst = took;
        if (!g->verify)
          g->cur = r->at;
      } else {
        g->r++;
        if (took > g->rworst)
          g->rworst = took;
      }
      r->used = 0;
    }
  }
}
int main(int argc, char **argv) {
  char line[600], c[20], s[108], n[200];
  if (argc > 1) {
    FILE *f = fopen(argv[1], "r");
    fseek(f, 0, SEEK_END);
    long l = ftell(f);
    rewind(f);
    image = malloc(l);
    if (!fread(image, l, 1, f))
      return 2;
  }
  while (fgets(line, sizeof line, stdin)) {
    int id = 0, a, b, p, fl;
    double rate;
    sscanf(line, "%19s %d", c, &id);
    G *g = gs[id];
    if (!strcmp(c, "new")) {
      sscanf(line, "%*s %*d %d", &a);
      g = gs[id] = calloc(1, sizeof *g);
      g->id = g->rng = id;
      g->rng <<= 40;
      g->blocks = a;
      g->ver = calloc(a, 4);
      g->busy = calloc(a, 1);
      g->fd = -1;
      g->gone = 1;
      pthread_t t;
      pthread_create(&t, 0, run, g);
    } else if (!strcmp(c, "to"))
      sscanf(line, "%*s %*d %s %s", s, n), strcpy(g->sock, s), strcpy(g->name, n), g->gone = 0, g->target++;
    else if (!strcmp(c, "off"))
      g->gone = 1, g->target++;
    else if (!strcmp(c, "load"))
      sscanf(line, "%*s %*d %d %d %d %lf %d", &a, &b, &p, &rate, &fl), g->depth = a, g->n = b, g->wpct = p,
                                                                       g->rate = rate, g->flush = fl, g->on = a > 0;
    else if (!strcmp(c, "boot"))
      sscanf(line, "%*s %*d %d %d %d %d", &a, &b, &p, &fl), g->step = 0, g->took = 0, g->began = now(), g->seed = b,
                                                            g->lo = p, g->span = fl, g->steps = a;
    else if (!strcmp(c, "image")) {
      sscanf(line, "%*s %*d %s", n);
      int fd = open(n, O_RDONLY);
      g->image = mmap(0, g->blocks * 4096ull, PROT_READ, MAP_SHARED, fd, 0);
      close(fd);
      memset(g->ver, 0, g->blocks * 4);
    } else if (!strcmp(c, "verify"))
      g->on = 0, g->cur = 0, g->verify = 1;
    else if (!strcmp(c, "file")) {
      sscanf(line, "%*s %*d %s", n);
      int fd = open(n, O_RDONLY), bad = 0;
      u64 x[512], y[512];
      for (u32 at = 0; at < g->blocks; at++)
        if (g->ver[at] != -1 && !g->busy[at])
          fill(x, id, at, g->ver[at]), bad += pread(fd, y, 4096, at * 4096ull) != 4096 || memcmp(x, y, 4096);
      close(fd);
      printf("%d\n", bad);
    } else if (!strcmp(c, "stats")) {
      printf("{");
      int first = 1;
      double t = now();
      for (int i = 0; i < 8192; i++)
        if ((g = gs[i])) {
          double old = 0, rold = g->fd < 0 && g->on && g->conns && !g->gone ? t - g->alive : 0;
          for (int k = 0; k < 128; k++)
            if (g->q[k].used) {
              double age = t - g->q[k].t, *o = g->q[k].type ? &old : &rold;
              if (age > *o)
                *o = age;
            }
          printf("%s\"%d\":{\"w\":%lu,\"r\":%lu,\"wb\":%lu,\"err\":%lu,\"bad\":%lu,\"conns\":%lu,\"up\":%d,\"verify\":%"
                 "d,\"wait\":%.2f,\"rwait\":%.2f,\"worst\":%.2f,\"rworst\":%.2f,\"step\":%d,\"took\":%.2f}",
                 first ? "" : ",", i, g->w, g->r, g->wb, g->err, g->bad, g->conns, g->fd >= 0, g->verify, old, rold,
                 g->worst, g->rworst, g->step, g->took);
          first = 0;
          g->worst = g->rworst = 0;
        }
      puts("}");
    }
    fflush(stdout);
  }
}
