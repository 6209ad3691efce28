// A user whose login has a grant, as `wick user add` makes it.
#pragma once

#include "client/connect/admin.h"
#include "client/names/name_calls.h"
#include "directory/name_space.h"

namespace wick::test {

// Over all the servers.
inline int64_t total(SimCluster& cluster, const std::string& counter) {
  int64_t sum = 0;
  for (const std::string& name : cluster.names(Role::server))
    cluster.on(name, [&](Client& client) { sum += client.session.loop().counter(counter); });
  return sum;
}

struct User {
  // A removal revokes the root only if it is their own.
  User(SimCluster& cluster, const std::string& user, bool owns_root = false)
      : name(user),
        home(NameSpace(cluster.client()).make("/users/" + user)),
        passes(must(must(Admin::of(cluster.client()))
                        .add_account(
                            user, {ObjectKind::file_pass, ObjectKind::run_pass},
                            root_at({.capability = home, .kind = EntryKind::directory, .home = owns_root})))),
        session(must(Session::open(cluster.loop(), cluster.address(), {.pass = passes.at(0)}))),
        client{*session, {new_root(cluster), passes.at(0), passes.at(1)}},
        names(client) {}

  Capability new_root(SimCluster& cluster) const {
    return must(name_calls::share(cluster.client(), home, kAllRights, sequence_of(passes.at(0).object)));
  }

  // The old session is of no more use.
  void renew(SimCluster& cluster) const {
    must(must(Admin::of(cluster.client())).renew_account(name, Admin::OldJobs::end, std::nullopt));
  }

  std::string name;
  Capability home;  // As the founder has it.
  std::vector<Capability> passes;
  std::unique_ptr<Session> session;
  Client client;
  NameSpace names;
};

}  // namespace wick::test
