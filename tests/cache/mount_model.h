// Stands in for a mount: it keeps answers above the node's cache for as long as it is allowed to.
#pragma once

#include <map>

#include "client/names/name_cache.h"
#include "wick/names.h"

namespace wick::test {

class MountModel final : public NameWatcher {
 public:
  explicit MountModel(const Client& user)
      : client_{user.session, user.login, user.timeout, this},
        watching_(user.session.name_cache().watch(*this)) {}

  Result<std::optional<Entry>> entry(const Capability& directory, const std::string& name) {
    const Key key(directory.object, name);
    if (const auto kept = copies_.find(key);
        kept != copies_.end() && kept->second.fresh_until > loop().now()) {
      return kept->second.value;
    }
    const uint64_t drops = drops_;
    const auto found = WICK_TRY(client_.session.name_cache().lookup(client_, directory, name));
    if (drops == drops_) copies_[key] = found;
    return found.value;
  }

  // 0 if the name does not exist.
  Result<uint64_t> version(const Capability& directory, const std::string& name) {
    return WICK_TRY(entry(directory, name)).value_or(Entry()).version;
  }

  // As Linux does, it looks after its own copies of what it changes. Keep the result until the change ends.
  std::shared_ptr<void> changing(const Capability& directory, const std::string& name) {
    drop(directory.port, directory.object, name);
    return {nullptr, [this, key = Key(directory.object, name)](void*) { copies_.erase(key); }};
  }

  Result<uint64_t> change(const Capability& directory, const std::string& name) {
    const auto own = changing(directory, name);
    return WICK_TRY(Names(client_).symlink({directory, {name}}, "anywhere")).version;
  }

  void drop(const Port& /*port*/, uint64_t object, std::string_view name) override {
    ++drops_;
    loop().sleep_for(Duration(loop().random_below(Duration(2ms).count())));
    std::erase_if(copies_, [&](const auto& copy) {
      return copy.first.first == object && (name.empty() || copy.first.second == name);
    });
  }

  Client& client() { return client_; }

 private:
  using Key = std::pair<uint64_t, std::string>;

  Loop& loop() { return client_.session.loop(); }

  Client client_;
  uint64_t drops_ = 0;
  std::map<Key, Leased<std::optional<Entry>>> copies_;
  std::shared_ptr<void> watching_;
};

}  // namespace wick::test
