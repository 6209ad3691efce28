#include "support/fake_sandboxes.h"

#include <sys/mman.h>

#include <csignal>
#include <utility>

#include "protocol/outage.h"
#include "servers/process/endings.h"
#include "wick/threads.h"

namespace wick::process {
namespace {

using proto::Ending;

constexpr size_t kPipeBytes = 64 << 10;
constexpr Duration kStartTime = 1ms;

const FakeCommands kBuiltIn = {
    {"true", [](FakeProcess&) { return 0; }},
    {"exit", [](FakeProcess& self) { return std::stoi(self.plan().arguments(1)); }},
    {"echo",
     [](FakeProcess& self) {
       self.print(self.plan().arguments(1) + "\n");
       return 0;
     }},
    {"cat",
     [](FakeProcess& self) {
       for (std::string some; !(some = self.read_input()).empty();) self.print(some);
       return 0;
     }},
    {"sleep", [](FakeProcess& self) {
       self.work_for(std::stoi(self.plan().arguments(1)) * 1ms);
       return 0;
     }}};

class FakeSandbox final : public Sandbox, private FakeProcess {
 public:
  FakeSandbox(Loop& loop, const FakeCommands& commands) : loop_(loop), commands_(commands) {}

  void prepare(const proto::Plan& plan, const Client& client) override {
    plan_ = plan;
    client_.emplace(client);
  }

  Ending run(const proto::Plan& /*plan*/, const OutputSink& sink) override {
    sink_ = sink;
    Threads command(loop_);
    command.spawn([this] { end(make_ending(Ending::EXITED, "", execute())); });
    changed_.wait_for([this] { return ending_.has_value(); });
    return *ending_;
  }

  SettledFiles settle(const Verdict& verdict) override {
    changed_.wait_for([this] { return !saves_stall_; });
    if (!saved_ || ending_->cause() != Ending::EXITED || ending_->status() != 0)
      return {.saved = saved_, .met_outage = !saved_ && is_outage(saved_.error())};
    HeldOutputs held;
    if (publish_) held["/output"] = Entry{.kind = EntryKind::file, .size = 1};
    const auto has_looked_at = [](const std::string&) { return true; };
    return {verdict(held, has_looked_at) && publish_ ? publish_() : Result<void>()};
  }

  size_t write_input(std::string_view data) override {
    changed_.wait_for([this] { return ending_ || input_.size() < kPipeBytes; });
    if (ending_) return data.size();
    data = data.substr(0, kPipeBytes - input_.size());
    input_ += data;
    changed_.notify_all();
    return data.size();
  }

  void close_input() override { set(input_closed_, true); }
  uint64_t input_read() const override { return input_read_; }
  bool awaits_input() const override { return reading_; }
  void hold_output(bool held) override { set(held_, held); }
  void set_paused(bool paused) override { set(paused_, paused); }
  void signal(int number) override {
    end(make_ending(Ending::SIGNALLED, "it died of a signal", kSignalStatus + number));
  }
  void terminate() override { signal(SIGTERM); }
  void kill() override { signal(kKilledStatus - kSignalStatus); }

 private:
  const proto::Plan& plan() const override { return plan_; }
  Client& client() override { return *client_; }
  void print(std::string_view text, Stream stream) override {
    changed_.wait_for([this] { return !held_; });
    sink_(stream, text);
  }
  void end_as(const Ending& ending) override { end(ending); }
  void stall_saves() override { saves_stall_ = true; }
  void lose_a_file(Error error) override { saved_ = fail(std::move(error)); }
  void write_output(std::function<Result<void>()> publish) override { publish_ = std::move(publish); }

  std::string read_input() override {
    reading_ = true;
    changed_.wait_for([this] { return input_closed_ || !input_.empty(); });
    reading_ = false;
    input_read_ += input_.size();
    changed_.notify_all();
    return std::exchange(input_, {});
  }

  void work_for(Duration time) override {
    while (time > 0s) {
      changed_.wait_for([this] { return !paused_; });
      const Instant began = loop_.now();
      changed_.wait_for([this] { return paused_; }, began + time);
      time -= loop_.now() - began;
    }
  }

  int execute() {
    work_for(kStartTime);
    for (const FakeCommands* table : {&commands_, &kBuiltIn}) {
      if (const auto found = table->find(plan_.arguments(0)); found != table->end())
        return found->second(*this);
    }
    print("command not found\n", Stream::err);
    return 127;
  }

  void set(bool& flag, bool value) {
    flag = value;
    changed_.notify_all();
  }

  void end(Ending ending) {
    if (!ending_) ending_ = std::move(ending);
    changed_.notify_all();
  }

  Loop& loop_;
  const FakeCommands& commands_;
  proto::Plan plan_;
  std::optional<Client> client_;
  OutputSink sink_;
  std::string input_;
  uint64_t input_read_ = 0;
  bool input_closed_ = false;
  bool reading_ = false;
  bool paused_ = false;
  bool held_ = false;
  Result<void> saved_;
  bool saves_stall_ = false;
  std::function<Result<void>()> publish_;
  std::optional<Ending> ending_;
  Signal changed_{loop_};
};

class FakeSegment final : public SegmentMemory {
 public:
  explicit FakeSegment(uint64_t size)
      : size_(size + 1),
        bytes_(static_cast<char*>(mmap(nullptr, size_, PROT_READ | PROT_WRITE,
                                       MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0))) {}
  ~FakeSegment() override { munmap(bytes_, size_); }

  Result<Bytes> read(uint64_t offset, size_t size) override {
    WICK_CHECK(offset < size_);
    return Bytes(std::string(bytes_ + offset, std::min(size, size_ - 1 - offset)));
  }

  void trim() override {}

  Result<void> write(uint64_t offset, std::string_view data) override {
    WICK_CHECK(offset < size_ && data.size() < size_ - offset);
    std::ranges::copy(data, bytes_ + offset);
    return {};
  }

 private:
  size_t size_;  // One more than asked, as no mapping is empty.
  char* bytes_;
};

class FakeSandboxes final : public Sandboxes {
 public:
  FakeSandboxes(Loop& loop, const FakeCommands& commands) : loop_(loop), commands_(commands) {}

  Result<std::unique_ptr<Sandbox>> make_sandbox(bool /*network*/) override {
    return std::make_unique<FakeSandbox>(loop_, commands_);
  }

  Result<std::unique_ptr<SegmentMemory>> make_segment(uint64_t /*id*/, uint64_t size) override {
    return std::make_unique<FakeSegment>(size);
  }

  Result<std::unique_ptr<Gateway>> make_gateway(uint64_t /*id*/, const Client& /*client*/,
                                                std::vector<Port> /*callable*/) override {
    return std::make_unique<Gateway>();
  }

  uint32_t cores() const override { return 8; }
  uint32_t gpus() const override { return 2; }
  uint64_t memory() const override { return uint64_t{16} << 30; }

 private:
  Loop& loop_;
  const FakeCommands& commands_;
};

}  // namespace

std::string FakeProcess::variable(std::string_view name) const {
  const std::string start = std::string(name) + "=";
  for (const std::string& setting : plan().environment()) {
    if (setting.starts_with(start)) return setting.substr(start.size());
  }
  return "";
}

std::unique_ptr<Sandboxes> make_fake_sandboxes(Loop& loop, const FakeCommands& commands) {
  return std::make_unique<FakeSandboxes>(loop, commands);
}

}  // namespace wick::process
