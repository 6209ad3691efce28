// Carries calls from system threads onto a loop, and their ends back.
#include "wick/connection.h"

#include <condition_variable>
#include <csignal>
#include <future>
#include <mutex>

#include "client/connect/connect.h"
#include "client/connect/instance_notes.h"
#include "client/connect/lock_notes.h"
#include "client/names/instance_fences.h"

namespace wick {
namespace {

constexpr Duration kGiveUpInterval = 100ms;

// Shared by the caller and the loop.
struct Errand {
  explicit Errand(Loop& loop) : over(loop) {}

  // The loop's side.
  Signal over;
  bool finished = false;
  bool cancelled = false;

  // Set once the body has returned or been unwound, so that the caller's stack is free to go.
  std::mutex mutex;
  std::condition_variable changed;
  bool ended = false;
};

void carry_out(Loop& loop, Errand& errand, const std::function<void()>& body) {
  Threads worker(loop);
  worker.spawn([&] {
    body();
    errand.finished = true;
    errand.over.notify_all();
  });
  errand.over.wait_for([&] { return errand.finished || errand.cancelled; });
  worker.cancel();
  {
    const std::scoped_lock lock(errand.mutex);
    errand.ended = true;
  }
  errand.changed.notify_one();
}

// Signals from outside are meant for the program's own threads, not for the loop's.
void block_outside_signals() {
  sigset_t signals;
  ::sigfillset(&signals);
  for (const int fault : {SIGSEGV, SIGBUS, SIGFPE, SIGILL, SIGABRT}) ::sigdelset(&signals, fault);
  ::pthread_sigmask(SIG_BLOCK, &signals, nullptr);
}

}  // namespace

BackgroundLoop::BackgroundLoop() {
  std::promise<void> running;
  std::future<void> started = running.get_future();
  thread_ = std::thread([this, running = std::move(running)]() mutable {
    block_outside_signals();
    const auto loop = LinuxLoop::create();
    loop->run([&] {
      Signal stop(*loop);
      Threads threads(*loop);
      std::tie(loop_, threads_, stop_) = std::tuple(loop.get(), &threads, &stop);
      running.set_value();
      stop.wait();
    });
  });
  started.wait();
}

BackgroundLoop::~BackgroundLoop() {
  loop_->post([this] { stop_->notify_all(); });
  thread_.join();
}

bool BackgroundLoop::run(const std::function<void()>& body, const std::function<bool()>& give_up) {
  const auto errand = std::make_shared<Errand>(*loop_);
  loop_->post([this, errand, &body] {
    threads_->spawn([this, errand, &body] { carry_out(*loop_, *errand, body); });
  });

  const auto ended = [&] { return errand->ended; };
  std::unique_lock lock(errand->mutex);
  while (give_up && !errand->changed.wait_for(lock, kGiveUpInterval, ended)) {
    lock.unlock();
    const bool giving_up = give_up();
    lock.lock();
    if (!giving_up) continue;
    loop_->post([errand] {
      errand->cancelled = true;
      errand->over.notify_all();
    });
    errand->changed.wait(lock, ended);
    return false;
  }
  errand->changed.wait(lock, ended);
  return true;
}

Result<std::unique_ptr<Connection>> Connection::open(const ConnectOptions& options) {
  auto settings = std::make_shared<ClientSettings>(
      WICK_TRY(read_client_settings(Folder::choose(options.dir), options.node)));
  return open(std::move(settings), options.loop ? options.loop : std::make_shared<BackgroundLoop>(),
              options.timeout);
}

Result<std::unique_ptr<Connection>> Connection::open_another(std::shared_ptr<BackgroundLoop> loop) const {
  return open(settings_, std::move(loop), client_->timeout);
}

Result<std::unique_ptr<Connection>> Connection::open(std::shared_ptr<const ClientSettings> settings,
                                                     std::shared_ptr<BackgroundLoop> loop, Duration timeout) {
  std::unique_ptr<Connection> connection(new Connection());
  connection->loop_ = std::move(loop);
  Result<std::unique_ptr<Session>> session;
  connection->loop_->run([&] {
    session = open_session(connection->loop_->loop(), *settings);
    if (session)
      (*session)->instances().inherit([login = settings->login] { return ancestors_instances(login); });
  });
  connection->session_ = WICK_TRY(std::move(session));
  connection->client_.emplace(Client{*connection->session_, settings->login, timeout});
  connection->client_->login.locks = [login = settings->login] { return callers_locks(login); };
  connection->settings_ = std::move(settings);
  return connection;
}

bool Connection::run_unless(const std::function<void(Client&)>& body, const std::function<bool()>& give_up) {
  const auto on_loop = [&, handled = InstanceFences::of_this_thread()] {
    if (!handled) return body(*client_);
    Client own = *client_;
    own.login.instances = handled;
    body(own);
  };
  return loop_->run(on_loop, give_up);
}

const std::string& Connection::node() const { return settings_->node; }

Connection::~Connection() {
  loop_->run([this] {
    if (session_) session_->leave();
    session_.reset();
  });
}

}  // namespace wick
