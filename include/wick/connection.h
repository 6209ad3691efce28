// Wick for an ordinary program, with ordinary threads:
//
//   auto connection = WICK_TRY(Connection::open());
//   Result<Entry> entry = connection->run([](Client& client) -> Result<Entry> {
//     Names names(client);
//     return names.lookup(WICK_TRY(names.target("/shots/a")));
//   });
//
// Everything here may be called from any system thread but the loop's own. Nothing survives a `fork`.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <thread>
#include <type_traits>

#include "wick/linux_loop.h"
#include "wick/session.h"
#include "wick/threads.h"

namespace wick {

struct ClientSettings;

// A loop on a system thread of its own.
class BackgroundLoop {
 public:
  BackgroundLoop();
  BackgroundLoop(const BackgroundLoop&) = delete;
  BackgroundLoop& operator=(const BackgroundLoop&) = delete;
  ~BackgroundLoop();

  // Runs `body` as a Wick thread, and waits for it. It must not throw, and must leave long work to
  // `Loop::offload`. If `give_up` is given, it is asked ten times a second on the calling thread; once it
  // says so, `body` is cancelled and the result is false.
  bool run(const std::function<void()>& body, const std::function<bool()>& give_up = nullptr);

  LinuxLoop& loop() { return *loop_; }

 private:
  LinuxLoop* loop_ = nullptr;
  Threads* threads_ = nullptr;
  Signal* stop_ = nullptr;
  std::thread thread_;
};

struct ConnectOptions {
  std::optional<std::string> dir = std::nullopt;  // The default is $WICK_DIR, or else ~/.wick.
  // The default is $WICK_NODE, or else the node that wick.toml names.
  std::optional<std::string> node = std::nullopt;
  Duration timeout = 30s;
  // Several connections may share one loop. By default each has its own.
  std::shared_ptr<BackgroundLoop> loop = nullptr;
};

class Connection {
 public:
  // Reads the settings and the login. Sends nothing yet.
  static Result<std::unique_ptr<Connection>> open(const ConnectOptions& options = {});
  // A connection with the same login, node and timeout, whatever the environment and the files say by now.
  // This alone may be called in the child of a fork.
  Result<std::unique_ptr<Connection>> open_another(std::shared_ptr<BackgroundLoop> loop) const;
  // No `run` may be in progress.
  ~Connection();

  // Runs `body(client)` as `BackgroundLoop::run` does, and returns its `Result`.
  template <typename Body>
  std::invoke_result_t<Body, Client&> run(Body body) {
    std::optional<std::invoke_result_t<Body, Client&>> result;
    run_unless([&](Client& client) { result.emplace(body(client)); }, nullptr);
    return std::move(*result);
  }
  // The same, with `give_up` and the result as in `BackgroundLoop::run`. A service's handler gets a copy of
  // the client, whose changes are its instance's.
  bool run_unless(const std::function<void(Client&)>& body, const std::function<bool()>& give_up);

  BackgroundLoop& background() { return *loop_; }
  // Only for use on the loop.
  Client& client() { return *client_; }
  // The node that the connection runs on. It is empty on a machine that is not a node.
  const std::string& node() const;

 private:
  Connection() = default;
  static Result<std::unique_ptr<Connection>> open(std::shared_ptr<const ClientSettings> settings,
                                                  std::shared_ptr<BackgroundLoop> loop, Duration timeout);

  std::shared_ptr<BackgroundLoop> loop_;
  std::unique_ptr<Session> session_;
  std::optional<Client> client_;
  std::shared_ptr<const ClientSettings> settings_;
};

}  // namespace wick
