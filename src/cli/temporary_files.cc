#include "cli/temporary_files.h"

#include <fcntl.h>
#include <unistd.h>

#include <csignal>
#include <mutex>
#include <set>
#include <shared_mutex>
#include <thread>

#include "cli/signals.h"

namespace wick::cli {
namespace {

struct Temporaries {
  std::shared_mutex making;  // Shared while a file is being made. The thread that ends the process keeps it.
  std::mutex listing;
  std::set<Path> paths;
};

// It is never destroyed, since a signal may come while the process exits.
Temporaries& temporaries() {
  static Temporaries& all = *new Temporaries;
  return all;
}

}  // namespace

void remove_temporaries_on_signal() {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int number : ending_signals()) sigaddset(&signals, number);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  // A thread of its own answers even while the loop waits for a pipe.
  std::thread([signals] {
    int number = 0;
    if (sigwait(&signals, &number) != 0) return;
    Temporaries& all = temporaries();
    const std::scoped_lock lock(all.making, all.listing);
    for (const Path& path : all.paths) unlink(path.c_str());
    pthread_sigmask(SIG_UNBLOCK, &signals, nullptr);
    std::ignore = raise(number);
  }).detach();
}

std::shared_lock<std::shared_mutex> put_off_signals() { return std::shared_lock(temporaries().making); }

bool make_temporary(const Path& path, const std::function<bool()>& make) {
  Temporaries& all = temporaries();
  const auto making = put_off_signals();
  if (!make()) return false;
  const std::scoped_lock listing(all.listing);
  all.paths.insert(path);
  return true;
}

void forget_temporary(const Path& path) {
  Temporaries& all = temporaries();
  const std::scoped_lock listing(all.listing);
  all.paths.erase(path);
}

}  // namespace wick::cli
