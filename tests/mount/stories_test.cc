// Random stories, one call at a time, give the bytes that the model predicts, whatever fails meanwhile.
#include <fcntl.h>
#include <fmt/ranges.h>

#include <csignal>

#include "mount/fake_machines.h"
#include "mount/file_model.h"

namespace wick::test {
namespace {

using Kind = FileModel::Change::Kind;

constexpr int kRead = O_RDONLY;
constexpr int kEdit = O_RDWR;
constexpr int kRewrite = O_RDWR | O_TRUNC;
constexpr int kLog = O_WRONLY | O_APPEND;
constexpr pid_t kChild = 9;
constexpr size_t kWatcher = 2;

template <typename T>
Result<void> keep(T& place, Result<T> result) {
  place = WICK_TRY(std::move(result));
  return {};
}

class Story {
 public:
  Story(FakeMachines& world, size_t writers) : world_(world), writers_(writers) {
    // Between machines, a mixture of appends and edits applies in another order than that of the calls.
    ways_ = writers == 1
                ? one_of<std::vector<int>>({{kRead, kEdit, kRewrite}, {kRead, kEdit, kRewrite, kLog}})
                : one_of<std::vector<int>>({{kEdit}, {kEdit, kRewrite}, {kLog}});
    maps_ = writers == 1 && world.below(2) == 0;
    world.save("f", *model_.views(0).begin());
  }

  std::string tell() {
    using Step = void (Story::*)();
    const std::vector<Step> steps = {&Story::open,     &Story::open,
                                     &Story::open,     &Story::open,
                                     &Story::write,    &Story::write,
                                     &Story::write,    &Story::write,
                                     &Story::write,    &Story::truncate,
                                     &Story::truncate, &Story::store,
                                     &Story::store,    &Story::read,
                                     &Story::read,     &Story::read,
                                     &Story::look,     &Story::look,
                                     &Story::sync,     &Story::close,
                                     &Story::close,    &Story::fork,
                                     &Story::lock,     &Story::die,
                                     &Story::wait,     &Story::close_at_a_bad_time};
    for (int left = 120; wrong_.empty() && (left > 0 || !open_.empty()); --left) {
      (this->*(left > 0 ? one_of(steps) : &Story::close))();
      if (world_.below(2) == 0 || model_.views(FileModel::kServers).size() > 1) watch();
    }
    if (wrong_.empty()) watch();
    if (wrong_.empty() && !model_.is_all_published()) wrong_ = "something is unpublished";
    return wrong_.empty() ? "" : fmt::format("{}\n{}", fmt::join(told_, "\n"), wrong_);
  }

 private:
  struct Descriptor {
    bool operator==(const Descriptor&) const = default;

    size_t machine = 0;
    pid_t process = 0;
    int way = 0;
    int number = 0;
  };

  template <typename T>
  T one_of(const std::vector<T>& all) {
    return all[world_.below(all.size())];
  }
  std::optional<Descriptor> some(const std::set<int>& ways) {
    std::vector<Descriptor> found = open_;
    std::erase_if(found, [&](const Descriptor& each) { return !ways.contains(each.way); });
    return found.empty() ? std::nullopt : std::optional(one_of(found));
  }
  bool any(size_t machine, const std::function<bool(const Descriptor&)>& fits) const {
    return std::ranges::any_of(open_,
                               [&](const Descriptor& each) { return each.machine == machine && fits(each); });
  }
  size_t some_place() { return world_.below(one_of<size_t>({1, 10, 3 * FakeLinux::kPageSize})); }
  std::string some_text() {
    return std::string(one_of<size_t>({1, 7, 7, 40}), static_cast<char>('a' + told_.size() % 26));
  }

  // The call must succeed.
  void call(const Descriptor& by, const std::string& what,
            const std::function<Result<void>(FakeLinux&)>& body) {
    told_.push_back(
        fmt::format("machine {}, process {}, descriptor {}: {}", by.machine, by.process, by.number, what));
    world_.on(by.machine, [&](FakeLinux& os) {
      if (const Result<void> done = body(os); !done && wrong_.empty()) wrong_ = outcome_text(done);
      os.settle();
    });
    model_.let_time_pass();
  }
  void observe(size_t machine, const std::string& text) {
    if (wrong_.empty() && !model_.observe(machine, text))
      wrong_ = fmt::format("{:?} is none of {}", text, model_.views(machine));
  }
  void check_by_name(const Descriptor& by) {
    std::string text;
    call(by, "read by name", [&](FakeLinux& os) -> Result<void> {
      const int file = WICK_TRY(os.open(by.process, "f", kRead));
      text = WICK_TRY(os.read(file));
      return os.close(file);
    });
    observe(by.machine, text);
  }
  void check(const Descriptor& each) {
    std::string text;
    call(each, "read", [&](FakeLinux& os) { return keep(text, os.read(each.number)); });
    observe(each.machine, text);
  }
  void watch() {
    if (world_.below(2) == 0) return check_by_name({kWatcher, 1});
    told_.emplace_back("the servers are asked");
    observe(FileModel::kServers, world_.published("f"));
  }

  void note_emptying(const Descriptor& by) {
    model_.empty(by.machine, by.process,
                 any(by.machine, [](const Descriptor& each) { return each.way == kLog; }));
  }
  // Only an append is published whole. As on a local disk, another write may show part by part.
  void note_write(const Descriptor& by, size_t place, const std::string& text) {
    if (by.way == kLog) return model_.change(by.machine, {Kind::append, 0, text}, true);
    for (size_t at = 0, size = 0; at < text.size(); at += size) {
      size = FakeLinux::part_size(place + at);
      model_.change(by.machine, {Kind::write, place + at, text.substr(at, size)}, writers_ > 1);
    }
  }
  // For one that has left the list.
  void note_close(const Descriptor& closed) {
    const auto writes = [](const Descriptor& each) { return each.way != kRead; };
    const auto is_copy = [&](const Descriptor& each) {
      return writes(each) && each.process == closed.process;
    };
    if (writes(closed))
      model_.close(closed.machine, closed.process, any(closed.machine, is_copy), any(closed.machine, writes));
    if (!any(closed.machine, [](const Descriptor&) { return true; })) model_.end_log(closed.machine);
  }

  void open() {
    if (open_.size() >= 6) return;
    Descriptor made = {world_.below(writers_), static_cast<pid_t>(1 + world_.below(3)), one_of(ways_)};
    call(made, fmt::format("open with {:o}", made.way),
         [&](FakeLinux& os) { return keep(made.number, os.open(made.process, "f", made.way)); });
    if (!wrong_.empty()) return;
    open_.push_back(made);
    if (made.way == kLog) model_.open_log(made.machine);
    if (made.way == kRewrite) note_emptying(made);
  }
  void write() {
    const auto each = some({kEdit, kRewrite, kLog});
    if (!each) return;
    const size_t place = some_place();
    const std::string text = some_text();
    call(*each, fmt::format("write {} at {}", text, place),
         [&](FakeLinux& os) { return os.write(each->number, place, text); });
    note_write(*each, place, text);
  }
  void truncate() {
    const auto each = some({kEdit, kRewrite});
    if (!each) return;
    if (writers_ > 1) check_by_name(*each);
    const size_t shortest = std::ranges::min(model_.views(each->machine), {}, &std::string::size).size();
    const size_t size = writers_ > 1 ? one_of<size_t>({0, shortest / 2}) : some_place();
    call(*each, fmt::format("resize to {}", size),
         [&](FakeLinux& os) { return os.truncate(each->number, size); });
    if (size == 0) return note_emptying(*each);
    model_.change(each->machine, {Kind::resize, size}, false);
    if (writers_ > 1) sync(*each);
  }
  // Linux writes a page back when it likes, so others look only once that is certain.
  void store() {
    const auto each = some({kEdit, kRewrite});
    if (!each || !maps_) return;
    const size_t place = some_place();
    const std::string text = some_text();
    bool fits = false;
    call(*each, fmt::format("store {} at {}", text, place),
         [&](FakeLinux& os) { return keep(fits, os.store(each->number, place, text)); });
    if (!fits) return;
    note_write(*each, place, text);
    check(*each);
    sync(*each);
  }
  // Beside another machine, a descriptor is brought up to date by the next lookup.
  void read() {
    const auto each = some({kRead, kEdit, kRewrite});
    if (!each) return;
    if (writers_ > 1) {
      sync(*each);
      check_by_name(*each);
    }
    if (writers_ == 1 || model_.is_all_published()) check(*each);
  }
  void look() { check_by_name({world_.below(writers_), 1}); }
  void sync(const Descriptor& each) {
    call(each, "sync", [&](FakeLinux& os) { return os.sync(each.number); });
    model_.publish(each.machine);
  }
  void sync() {
    if (const auto each = some({kEdit, kRewrite, kLog})) sync(*each);
  }
  void close() {
    const auto each = some({kRead, kEdit, kRewrite, kLog});
    if (!each) return;
    call(*each, "close", [&](FakeLinux& os) { return os.close(each->number); });
    std::erase(open_, *each);
    note_close(*each);
  }
  void fork() {
    const auto each = some({kEdit, kRewrite, kLog});
    if (!each) return;
    const size_t place = some_place();
    const std::string text = some_text();
    int copy = 0;
    call(*each, fmt::format("a child writes {} at {}", text, place),
         [&](FakeLinux& os) { return os.write(copy = os.copy(each->number, kChild), place, text); });
    note_write(*each, place, text);
    call(*each, "the child closes it", [&](FakeLinux& os) { return os.close(copy); });
    model_.close(each->machine, kChild, true, true);
  }
  void lock() {
    const auto each = some({kEdit, kRewrite});
    if (!each || maps_) return;
    call(*each, "lock", [&](FakeLinux& os) { return os.lock(each->number); });
    model_.lock(each->machine);
    check(*each);
    call(*each, "unlock", [&](FakeLinux& os) { return os.unlock(each->number); });
    model_.publish(each->machine);
  }
  void die() {
    const auto victim = some({kRead, kEdit, kRewrite, kLog});
    if (!victim) return;
    const auto is_anothers = [&](const Descriptor& each) { return each.process != victim->process; };
    const auto is_writer = [&](const Descriptor& each) { return !is_anothers(each) && each.way != kRead; };
    // What others who have a dropped file then see has tests of its own.
    if (model_.may_be_private(victim->machine) && any(victim->machine, is_anothers)) return;
    const int signal = one_of<int>({SIGKILL, SIGSEGV, SIGTERM});
    const int way = any(victim->machine, is_writer) ? kEdit : kRead;
    call(*victim, fmt::format("die of {}", signal), [&](FakeLinux& os) {
      os.die(victim->process, signal);
      return Result<void>();
    });
    std::erase_if(
        open_, [&](const Descriptor& each) { return each.machine == victim->machine && !is_anothers(each); });
    if (signal != SIGTERM) model_.drop(victim->machine, true);
    note_close({victim->machine, victim->process, way});
  }
  void wait() {
    told_.emplace_back("time passes");
    world_.pause(2500ms);
  }
  // A signal ends only the wait for the close. The machine's crash leaves all of it or nothing.
  void close_at_a_bad_time() {
    const auto each = some({kEdit, kRewrite, kLog});
    if (!each) return;
    const bool crashes = world_.below(3) == 0;
    told_.push_back(fmt::format("machine {} closes {}, and {}", each->machine, each->number,
                                crashes ? "crashes" : "is interrupted"));
    Threads closing(world_.loop());
    closing.spawn([&] {
      world_.on(each->machine, [&](FakeLinux& os) {
        std::ignore = os.close(each->number);
        os.settle();
      });
    });
    world_.loop().yield();
    world_.pause(1500us);
    std::erase(open_, *each);
    if (!crashes) {
      world_.on(each->machine, [&](FakeLinux& os) { os.interrupt(each->process); });
      closing.join();
      return note_close(*each);
    }
    world_.crash(each->machine);
    // A commit that the machine had sent may take this long.
    world_.loop().sleep_for(10s);
    model_.maybe([&] { note_close(*each); });
    model_.drop(each->machine, false);
    model_.end_log(each->machine);
    std::erase_if(open_, [&](const Descriptor& other) { return other.machine == each->machine; });
  }

  FakeMachines& world_;
  size_t writers_;
  std::vector<int> ways_;
  bool maps_ = false;
  FileModel model_{std::string(one_of<size_t>({0, 3, FakeLinux::kPageSize, 40}), '.')};
  std::vector<Descriptor> open_;
  std::vector<std::string> told_;
  std::string wrong_;
};

std::string story(uint64_t seed, size_t writers, Flaw flaw = Flaw::none) {
  return tell(seed, flaw, [&](FakeMachines& world) { return Story(world, writers).tell(); });
}

class Stories : public testing::TestWithParam<uint64_t> {};
INSTANTIATE_TEST_SUITE_P(Seeds, Stories, testing::ValuesIn(seeds(12)));

TEST_P(Stories, OneMachinesDescriptorsMappingsAndDeathsGiveTheModelsBytes) {
  const std::string wrong = story(GetParam(), 1);
  EXPECT_TRUE(wrong.empty()) << wrong;
}

TEST_P(Stories, TwoMachinesChangesApplyInTheOrderOfPublication) {
  const std::string wrong = story(GetParam(), 2);
  EXPECT_TRUE(wrong.empty()) << wrong;
}

TEST(PlantedFlaws, TheModelNoticesPagesThatAreNotDropped) {
  EXPECT_TRUE(std::ranges::any_of(std::views::iota(1, 20), [](int seed) {
    return story(seed, 2, Flaw::keeps_pages).contains("is none of");
  }));
}

}  // namespace
}  // namespace wick::test
