/* Adds CLOCK_OFFSET_S to the wall clock of a process that preloads this library. With an offset,
 * libfaketime 0.9.10 fails an absolute sleep on the monotonic clock, which Python's sleep is. */
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static long offset_s;

__attribute__((constructor)) static void read_offset(void) {
  const char *text = getenv("CLOCK_OFFSET_S");
  offset_s = text ? atol(text) : 0;
}

int clock_gettime(clockid_t clock, struct timespec *result) {
  int status = syscall(SYS_clock_gettime, clock, result);
  if (clock == CLOCK_REALTIME) result->tv_sec += offset_s;
  return status;
}

time_t time(time_t *result) {
  struct timespec now;
  clock_gettime(CLOCK_REALTIME, &now);
  return result ? (*result = now.tv_sec) : now.tv_sec;
}
