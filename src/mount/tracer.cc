#include "mount/tracer.h"

#include <sys/ptrace.h>
#include <sys/wait.h>

#include <atomic>
#include <csignal>
#include <future>
#include <map>
#include <thread>

#include "mount/proc_folder.h"
#include "mount/processes.h"

namespace wick::mount {
namespace {

constexpr long kEvents = PTRACE_O_TRACEFORK | PTRACE_O_TRACECLONE | PTRACE_O_TRACEEXEC;
// A tracer that has been dismissed keeps its processes until its thread has run.
constexpr Duration kLongestHandover = 500ms;

// Guards all lineages and tracers, since the mounts of a node share them. Never destroyed, as threads outlive
// `main`.
std::mutex& guard() {
  static auto* mutex = new std::mutex;
  return *mutex;
}

// Once started, it interrupts the system calls of the thread that made it, again and again, so that one which
// is about to begin cannot miss it.
class Interrupter {
 public:
  Interrupter() {
    sigevent event = {};
    event.sigev_notify = SIGEV_THREAD_ID;
    event.sigev_signo = SIGRTMIN + 4;
    event._sigev_un._tid = gettid();
    struct sigaction action = {};
    action.sa_handler = [](int) {};
    sigset_t others;
    sigfillset(&others);
    sigdelset(&others, event.sigev_signo);
    sigdelset(&others, SIGCHLD);  // Blocked, it would not be discarded, and would wake the other threads.
    works_ = sigaction(event.sigev_signo, &action, nullptr) == 0 &&
             pthread_sigmask(SIG_SETMASK, &others, nullptr) == 0 &&
             timer_create(CLOCK_MONOTONIC, &event, &timer_) == 0;
  }
  Interrupter(const Interrupter&) = delete;
  ~Interrupter() {
    if (works_) timer_delete(timer_);
  }

  bool works() const { return works_; }
  void start() {
    started_ = true;
    const itimerspec often = {.it_interval = {.tv_nsec = 1'000'000}, .it_value = {.tv_nsec = 1}};
    timer_settime(timer_, 0, &often, nullptr);
  }
  bool started() const { return started_; }

 private:
  timer_t timer_ = {};
  bool works_ = false;
  std::atomic<bool> started_ = false;
};

bool seize(pid_t process) {
  if (ptrace(PTRACE_SEIZE, process, nullptr, kEvents) != 0) return false;
  // Any thread may fork, or start another meanwhile.
  for (bool found = true; std::exchange(found, false);) {
    for (const pid_t thread : ProcFolder::own().numbers(fmt::format("{}/task", process)))
      found = ptrace(PTRACE_SEIZE, thread, nullptr, kEvents) == 0 || found;
  }
  return true;
}

}  // namespace

// One thread, whose end detaches from all that it traces without stopping any. A process can have only one
// tracer, so the lineages of all the files that it maps share it.
class Lineage::Tracer {
 public:
  // These two need the guard.
  static Tracer* on_thread(pid_t thread) {
    const auto found = all().find(thread);
    return found == all().end() || found->second->wanted_.expired() ? nullptr : found->second;
  }
  std::shared_ptr<Lineage> follow(pid_t process, std::shared_ptr<void> wanted = nullptr) {
    auto lineage = std::make_shared<Lineage>();
    lineage->traced_ = wanted ? std::move(wanted) : wanted_.lock();
    if (!lineage->traced_) return nullptr;
    lineage->first_ = process;
    lineage->members_ = {process};
    std::erase_if(lineages_, [](const auto& each) { return each.expired(); });
    lineages_.push_back(lineage);
    return lineage;
  }

  void run(pid_t process, std::promise<std::shared_ptr<Lineage>> traced) {
    if (!interrupter_->works() || !seize(process)) return traced.set_value(nullptr);
    {
      const std::scoped_lock lock(guard());
      all()[gettid()] = this;
      std::shared_ptr<void> wanted(this, [interrupter = interrupter_](void*) { interrupter->start(); });
      wanted_ = wanted;
      // The promise must not keep the lineage alive.
      std::exchange(traced, {}).set_value(follow(process, std::move(wanted)));
    }
    // Each report is left in place until it has been dealt with, so that no signal or status is ever lost.
    constexpr int kOurs = WEXITED | WSTOPPED | WNOWAIT | __WALL | __WNOTHREAD;
    for (siginfo_t report = {}; !interrupter_->started();) {
      if (waitid(P_ALL, 0, &report, kOurs) == 0) {
        pass_on(report);
      } else if (errno != EINTR) {
        break;
      }
    }
    const std::scoped_lock lock(guard());
    all().erase(gettid());
  }

 private:
  static std::map<pid_t, Tracer*>& all() {
    static auto* tracers = new std::map<pid_t, Tracer*>;
    return *tracers;
  }

  template <typename Change>
  void for_lineages_of(pid_t process, const Change& change) {
    const std::scoped_lock lock(guard());
    for (const auto& each : lineages_) {
      if (const auto lineage = each.lock(); lineage && lineage->members_.contains(process)) change(*lineage);
    }
  }

  // A fork's first stop and its parent's report of it come in either order.
  void adopt(pid_t child) {
    const std::string status = ProcFolder::own().read(child, "status");
    if (std::cmp_not_equal(field(status, "Tgid"), child)) return;
    if (std::cmp_not_equal(field(status, "TracerPid"), gettid())) return;
    for_lineages_of(static_cast<pid_t>(field(status, "PPid")),
                    [&](Lineage& lineage) { lineage.members_.insert(child); });
  }

  void pass_on(siginfo_t report) {
    const pid_t thread = report.si_pid;
    if (report.si_code != CLD_TRAPPED && report.si_code != CLD_STOPPED) {
      for_lineages_of(thread, [&](Lineage& lineage) {
        if (report.si_code != CLD_EXITED) lineage.note_death(thread, report.si_status);
        lineage.members_.erase(thread);
      });
      waitid(P_PID, thread, &report, WEXITED | WNOHANG | __WALL | __WNOTHREAD);  // Now its parent may.
      return;
    }
    const long signal = report.si_status & 0xff;
    const int event = report.si_status >> 8;
    if (event == PTRACE_EVENT_EXEC) {
      for_lineages_of(thread, [&](Lineage& lineage) { lineage.members_.erase(thread); });
      ptrace(PTRACE_DETACH, thread, nullptr, 0L);
    } else if (event == PTRACE_EVENT_STOP) {
      adopt(thread);
      ptrace(signal == SIGTRAP ? PTRACE_CONT : PTRACE_LISTEN, thread, nullptr, 0L);  // Ctrl-Z must hold.
    } else {
      unsigned long child = 0;
      if (event == PTRACE_EVENT_FORK && ptrace(PTRACE_GETEVENTMSG, thread, nullptr, &child) == 0)
        adopt(static_cast<pid_t>(child));
      ptrace(PTRACE_CONT, thread, nullptr, event == 0 ? signal : 0L);
    }
  }

  std::shared_ptr<Interrupter> interrupter_ = std::make_shared<Interrupter>();
  std::weak_ptr<void> wanted_;
  std::vector<std::weak_ptr<Lineage>> lineages_;
};

std::shared_ptr<Lineage> Lineage::trace(pid_t process) {
  const ProcFolder& proc = ProcFolder::own();
  for (Duration waited = {}; waited < kLongestHandover; waited += 1ms) {
    const auto thread = static_cast<pid_t>(field(proc.read(process, "status"), "TracerPid"));
    if (std::cmp_not_equal(field(proc.read(thread, "status"), "Tgid"), getpid())) {
      std::promise<std::shared_ptr<Lineage>> traced;
      auto answer = traced.get_future();
      try {
        std::thread([process, traced = std::move(traced)]() mutable {
          Tracer().run(process, std::move(traced));
        }).detach();
      } catch (const std::system_error&) {
        return nullptr;
      }
      if (auto lineage = answer.get()) return lineage;
      // Another of ours may have come first.
      if (thread != 0 || field(proc.read(process, "status"), "TracerPid") == 0) return nullptr;
    } else {
      const std::scoped_lock lock(guard());
      Tracer* tracer = Tracer::on_thread(thread);
      if (auto lineage = tracer != nullptr ? tracer->follow(process) : nullptr) return lineage;
    }
    std::this_thread::sleep_for(1ms);
  }
  return nullptr;
}

void Lineage::note_death(pid_t process, int signal) const {
  killed_ = killed_ || process == first_ || !is_dismissal(signal);
}

// The tracer needs the guard before it lets a member be reaped, so each is still in /proc.
bool Lineage::killed() const {
  const std::scoped_lock lock(guard());
  for (const pid_t process : members_) {
    if (const auto death = death_of(ProcFolder::own(), process)) note_death(process, death->signal);
  }
  return killed_;
}

}  // namespace wick::mount
