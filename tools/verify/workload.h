// What the clients of a trial do. All of them run on one system thread, so they share plain data.
#pragma once

#include <memory>
#include <string>

#include "platform/random.h"
#include "tools/verify/testbed.h"
#include "tools/verify/verdict.h"

namespace wick::verify {

struct User {
  std::string name;
  Client& client;
  NameView& names;
};

struct Stage {
  using Errand = std::function<Result<void>(User&)>;

  Testbed& testbed;
  Random random;
  History history{testbed.loop()};
  bool resting = false;  // The clients are idle.
  bool stopping = false;

  Duration time_below(Duration most) { return Duration(random.below(most.count())); }
  auto pick(const auto& choices) { return *std::next(std::begin(choices), random.below(std::size(choices))); }

  // Records a check that must succeed.
  bool audit(Promise promise, std::string what, const std::function<Result<void>()>& check);
  // Blocks while the errand runs on that workstation, as a new client with nothing in its caches.
  Result<void> visit(const std::string& workstation, const std::string& label, const Errand& errand);
};

class Workload {
 public:
  virtual ~Workload() = default;

  // Before the faults.
  virtual Result<void> prepare(Client& client) = 0;
  // One operation, or a few. Many users take steps at once, and any may be cancelled.
  virtual void step(User& user) = 0;
  // After the faults, when the cluster is whole again.
  virtual void finish(User& user) = 0;
};

class NameWorkload : public Workload {
 public:
  using Workload::step;
  virtual void step(const std::string& user, NameView& names) = 0;
};

class ServiceWorkload : public Workload {
 public:
  // Both move one service to another workstation. The second also records how long it takes to reach it.
  virtual void move() = 0;
  virtual void move_and_follow() = 0;
};

std::unique_ptr<NameWorkload> make_name_workload(Stage& stage);
std::unique_ptr<Workload> make_tree_workload(Stage& stage);
std::unique_ptr<Workload> make_file_workload(Stage& stage);
std::unique_ptr<Workload> make_capability_workload(Stage& stage);
std::unique_ptr<ServiceWorkload> make_service_workload(Stage& stage);
std::unique_ptr<Workload> make_job_workload(Stage& stage);

inline Result<Directory> make_directory(Client& client, const std::string& name) {
  return Directory{name, WICK_TRY(Names(client).mkdir({client.login.root, {name}})).capability};
}

template <typename T>
Result<void> outcome_of(const Result<T>& result) {
  return result ? Result<void>() : fail(result.error());
}

}  // namespace wick::verify
