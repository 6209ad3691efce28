// One way of using names, such as the client library or a mount. A name stands for a number, which is kept as
// a symlink or as a small file.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "wick/names.h"

namespace wick::verify {

// A directory in the root.
struct Directory {
  std::string name;
  Capability capability;
};

struct Place {
  Directory directory;
  std::string name;
  bool holds_file = false;
  // A name that ends in ".0" may stand for several, ".1" and so on, which only ever change in one batch.
  size_t width = 1;

  std::string path() const { return directory.name + "/" + name; }
};

struct Observation {
  uint64_t value = 0;    // 0 if the name is absent.
  uint64_t version = 0;  // 0 if it is absent, or if the view does not show versions.
};

using Condition = std::optional<uint64_t>;

// A view that shows no versions is given no conditions. Changes return the new version.
class NameView {
 public:
  virtual ~NameView() = default;

  virtual bool shows_versions() const = 0;
  virtual Duration timeout() const = 0;
  virtual Result<Observation> look(const Place& place) = 0;
  // Finds the name by listing its directory.
  virtual Result<Observation> list(const Place& place) = 0;
  virtual Result<uint64_t> put(const Place& place, uint64_t value, Condition condition) = 0;
  // As with O_EXCL. Another's reservation refuses it too, so a refusal says nothing about the name.
  virtual Result<uint64_t> create(const Place& place, uint64_t value) = 0;
  virtual Result<uint64_t> remove(const Place& place, Condition condition) = 0;
  virtual Result<uint64_t> rename(const Place& from, const Place& to, Condition condition) = 0;
};

class ClientView : public NameView {
 public:
  explicit ClientView(const Client& client) : client_(client) {}

  bool shows_versions() const override { return true; }
  Duration timeout() const override { return client_.timeout; }
  Result<Observation> look(const Place& place) override;
  Result<Observation> list(const Place& place) override;
  Result<uint64_t> put(const Place& place, uint64_t value, Condition condition) override;
  Result<uint64_t> create(const Place& place, uint64_t value) override;
  Result<uint64_t> remove(const Place& place, Condition condition) override;
  Result<uint64_t> rename(const Place& from, const Place& to, Condition condition) override;

 protected:
  Result<Observation> sight_of(const std::optional<Entry>& entry);

 private:
  Target target(const Place& place);
  Result<NameChange::Action> action_for(const Place& place, uint64_t value);
  Result<uint64_t> change_all(const Place& place, const NameChange::Action& action, Condition condition);
  Result<Observation> list_all(const Place& place);

  Client client_;
};

// Text that is no number gives one that nothing has written.
uint64_t parse_value(std::string_view text);

// For a step before a change is sent: whatever became of that step, the change has not happened.
template <typename T>
Result<T> before_sending(Result<T> step) {
  if (!step && step.error().code == Code::outcome_unknown) step.error().code = Code::unavailable;
  return step;
}

}  // namespace wick::verify
