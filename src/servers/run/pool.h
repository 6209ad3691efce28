// The processors, what each has free, and which of them may be given work. Processors that call from one IP
// address share a machine, and so its cores and its link: load is spread over machines first.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <tuple>

#include "servers/run/journal.h"

namespace wick::run {

class Job;

inline constexpr size_t kMaxProcessors = 20'000;
inline constexpr uint32_t kMaxServices = 16;  // On one processor.
inline constexpr uint32_t kExtraSlots = 4;    // On each processor. See extra_queue.h.

// What one attempt reserves.
struct Need {
  // A service takes no slot, so that a full pool cannot keep it from moving.
  enum class Kind : uint8_t { task, service, extra };

  uint32_t cores = 0;
  uint64_t memory = 0;
  uint32_t gpus = 0;
  Kind kind = Kind::task;

  static Need of(const stored::Job& job) {
    return {job.cores(), job.memory(), job.gpus(), job.service() ? Kind::service : Kind::task};
  }
  bool reserves_anything() const { return cores != 0 || memory != 0 || gpus != 0; }
  // Both keep this one's kind.
  Need operator+(Need more) const {
    return {cores + more.cores, memory + more.memory, gpus + more.gpus, kind};
  }
  Need operator-(Need less) const {
    return {cores - less.cores, memory - less.memory, gpus - less.gpus, kind};
  }
};

struct Processor {
  stored::Processor record;
  Port port;

  std::map<uint32_t, uint64_t> epochs;  // The epoch of the attempt in each slot that is in use.
  std::map<uint64_t, uint32_t> tasks_by_job;
  uint32_t services = 0;
  uint32_t extras = 0;
  uint64_t last_extra = 0;
  // The jobs for which attempts here were pre-empted. While there are any, its room is kept for rushed jobs.
  std::set<uint64_t> cleared_for;
  Need reserved;  // With what is promised.
  uint32_t promised_services = 0;
  // The services that have run for long enough to be expected to stay, and what they reserve.
  uint32_t lasting_services = 0;
  Need reserved_for_good;
  uint64_t last_used = 0;

  bool is_old = false;  // By its last pulse it is of 0.5.0, and so refuses a task that a lead has retried.
  bool answering = false;
  bool cut_off = false;   // From another group's leader, by its own word. Its tasks would fail.
  Duration silence = {};  // Counts only while this server runs and leads.
  Duration excused = {};  // The silence since its last pulse that was excused because it answered probes.

  uint32_t failures_in_a_row = 0;
  uint32_t strikes = 0;  // Failures since its last success that were shown not to be the task's fault.
  struct Accuser {
    uint64_t account = 0;
    uint64_t similarity = 0;  // Of the first strike's job.
  };
  std::optional<Accuser> accuser;  // While all its strikes are the failures of one user's commands.
  Duration aside_for = {};
  uint64_t succeeded = 0;
  uint64_t failed = 0;

  uint64_t id() const { return record.id(); }
  const proto::Boot& boot() const { return record.boot(); }
  proto::ProcessorStatus::State state() const;
  bool is_large_enough(Need need) const {
    return need.cores <= boot().cores() && need.memory <= boot().memory() && need.gpus <= boot().gpus();
  }
  bool has_free_gpus(const stored::Job& job) const {
    return uint64_t{reserved.gpus} + job.gpus() <= boot().gpus();
  }
  // Whether it has the job's tags and is large enough, busy or not.
  bool can_run(const stored::Job& job) const;
  // Whether it could once its tasks had ended. Its lasting services stay.
  bool can_run_when_empty(const stored::Job& job) const;
  uint32_t slots_in_use() const { return static_cast<uint32_t>(epochs.size()) - services - extras; }
  bool has_room(Need need) const;
  Capability capability(uint64_t object, Rights rights = kAllRights, uint64_t generation = 0) const;
};

class Pool {
 public:
  using Filter = std::function<bool(const Processor&)>;

  explicit Pool(Journal& journal) : journal_(journal) {}

  Result<void> load();
  // Processors are never removed, so references stay valid.
  std::map<uint64_t, Processor>& all() { return processors_; }
  Processor& at(uint64_t id) { return processors_.at(id); }
  Processor* find(const std::string& name);
  Result<Processor*> named(const std::string& name);
  // In a full pool, the name takes the place of one that has gone.
  Result<Processor*> add(const std::string& name);

  // After any change to a processor. `save` is for changes to its record.
  void update(Processor& processor);
  void save(Processor& processor);

  // All of them are tagged, or none.
  Result<void> tag(const proto::Tagging& tagging);

  // Takes the lowest free slot unless told which.
  uint32_t occupy(Processor& processor, uint64_t job, uint64_t epoch, Need need,
                  std::optional<uint32_t> slot = std::nullopt);
  // Puts it behind the others that are as idle.
  void note_use(Processor& processor);
  void release(Processor& processor, uint64_t job, uint32_t slot, Need need);

  // Room that is kept for a service's next attempt, by its job's id. A new leader knows of none.
  struct Promise {
    uint64_t processor = 0;
    Need need;
    std::shared_ptr<const Job> job;
  };
  const std::map<uint64_t, Promise>& promises() const { return promises_; }
  void promise(uint64_t job, Promise promise);
  void end_promise(uint64_t job);

  // Whether any is up and has a free slot.
  bool any_open() const { return !open_.empty(); }
  // Of those that do and pass the filter, the least loaded on the least loaded machine.
  Processor* idlest(const Filter& passes) const;
  // Of the first few with the job's rarest tag that pass the filter, the one with the most extra slots free.
  Processor* with_extra_slot(const stored::Job& job, const Filter& passes) const;
  size_t count_up() const { return listings_.size(); }
  // Whether it or its machine runs more tasks than the other's.
  bool is_busier(const Processor& one, const Processor& other) const;
  // The same, but its machine may have a third of its slots more in use.
  bool is_much_busier(const Processor& one, const Processor& other) const;
  // Whether any that is up, busy or not, passes the filter.
  bool any_up(const Filter& passes) const;

 private:
  using Rank = std::tuple<uint64_t, uint64_t, uint64_t>;  // Load, last use, and who.

  struct Machine {
    Rank rank(uint32_t ip) const { return {(tasks << 16) / slots, last_used, ip}; }

    uint64_t tasks = 0;
    uint64_t slots = 0;
    uint64_t last_used = 0;
    std::map<Rank, Processor*> open;
  };

  // What a processor adds to its machine.
  struct Part {
    uint32_t ip = 0;
    uint64_t tasks = 0;
    uint64_t slots = 0;
    Rank rank;
  };

  // Where a processor is in `up_by_tag_`.
  struct Listing {
    Rank rank;
    std::vector<std::string> tags;
  };

  const Machine& machine_of(const Processor& processor) const {
    return machines_.at(parts_.at(processor.id()).ip);
  }
  void list_by_tag(Processor& processor);
  void change_machine(uint32_t ip, const std::function<void(Machine&)>& change);
  Processor& enter(stored::Processor record);
  Processor* find_gone();

  Journal& journal_;
  std::map<uint64_t, Processor> processors_;
  std::map<std::string, uint64_t> ids_;
  std::map<uint64_t, Promise> promises_;
  std::map<uint64_t, Part> parts_;  // By processor.
  std::map<uint32_t, Machine> machines_;
  std::map<Rank, const Machine*> open_;
  std::map<uint64_t, Listing> listings_;  // Of the processors that are up.
  std::map<std::string, std::map<Rank, Processor*>>
      up_by_tag_;  // By extra slots in use. All have the empty tag.
  uint64_t uses_ = 0;
  uint64_t last_replaced_ = 0;
};

}  // namespace wick::run
