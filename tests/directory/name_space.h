// What the directory tests share: names by path, on a simulated cluster.
#pragma once

#include <string>
#include <vector>

#include "support/sim_cluster.h"
#include "wick/names.h"

namespace wick::test {

class NameSpace : public Names {
 public:
  explicit NameSpace(const Client& client) : Names(client), client_(client) {}

  Target at(std::string_view path) const { return must(target(path)); }
  Entry get(std::string_view path) { return must(lookup(at(path))); }
  Capability make(std::string_view path) { return must(mkdir_with_parents(at(path))).capability; }

  // A symlink is the cheapest entry that carries a value.
  Result<Entry> put(std::string_view path, std::string_view value, const NameOptions& options = {}) {
    return symlink(at(path), value, options);
  }

  Result<Entry> write(const Target& target, std::string_view text, const NameOptions& options = {}) {
    const auto draft = Files(client_).draft();
    WICK_TRY(draft->write(0, text));
    return save(target, WICK_TRY(draft->upload()), options);
  }

  Result<std::string> read(const Target& target) {
    const Entry entry = WICK_TRY(lookup(target));
    return std::string(WICK_TRY(Files(client_).read(entry.file(), 0, entry.size)).view());
  }

  std::vector<std::string> names_in(const Target& directory) {
    std::vector<std::string> found;
    must(list(directory, [&](const Entry& entry) {
      found.push_back(entry.name);
      return Result<void>();
    }));
    return found;
  }

  Capability restricted(const Capability& capability, Rights keep) const {
    return must(object::restrict(client_.session.kernel(), capability, keep, client_.deadline()));
  }
  Result<proto::Info> info(const Capability& capability) const {
    return object::info(client_.session.kernel(), capability, client_.deadline());
  }

  const Client& client() const { return client_; }

 private:
  Client client_;
};

inline void with_names(const std::function<void(SimCluster&, NameSpace&)>& body, const Shape& shape = {},
                       uint64_t seed = 1) {
  SimCluster cluster(seed, shape);
  cluster.run([&] {
    NameSpace names(cluster.client());
    body(cluster, names);
  });
}

inline GroupId group_holding(const Capability& capability) { return group_of(capability.object); }

}  // namespace wick::test
