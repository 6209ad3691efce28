#include "platform/linux/helper_thread.h"

#include <pthread.h>

#include <csignal>

namespace wick {

bool start_helper_thread(Task body) {
  sigset_t signals;
  sigfillset(&signals);
  for (const int fault : {SIGSEGV, SIGBUS, SIGFPE, SIGILL}) sigdelset(&signals, fault);
  pthread_attr_t attributes;
  pthread_attr_init(&attributes);
  pthread_attr_setdetachstate(&attributes, PTHREAD_CREATE_DETACHED);
  pthread_attr_setsigmask_np(&attributes, &signals);
  const auto enter = [](void* task) -> void* {
    (*std::unique_ptr<Task>(static_cast<Task*>(task)))();
    return nullptr;
  };
  auto task = std::make_unique<Task>(std::move(body));
  pthread_t thread{};
  const bool started = pthread_create(&thread, &attributes, enter, task.get()) == 0;
  pthread_attr_destroy(&attributes);
  if (started) std::ignore = task.release();
  return started;
}

}  // namespace wick
