// Roles, members and reservations, each by itself. outliving_test.cc tries them in random sequences.
#include "wick/shows.h"

#include "directory/users.h"
#include "wick/snapshots.h"

namespace wick::test {
namespace {

struct Studio {
  explicit Studio(SimCluster& made)
      : cluster(made), founder(made.client()), lead(made, "lea"), artist(made, "art") {
    must(Shows(founder.client()).create("s"));
    must(Shows(founder.client()).grant("s", "lea", ShowRole::lead));
    must(shows.grant("s", "art", ShowRole::artist));
    artist.names.make("/shows/s/a/assets/hero");
    artist.names.make("/shows/s/wip");
    must(artist.names.write(at("/a/assets/hero/f"), "published"));
  }

  Target at(const std::string& path) const { return artist.names.at("/shows/s" + path); }
  Target leads(const std::string& path) const { return lead.names.at("/shows/s" + path); }

  SimCluster& cluster;
  NameSpace founder;
  User lead;
  User artist;
  Shows shows{lead.client};
};

void in_studio(const std::function<void(Studio&, NameSpace& artist, NameSpace& lead)>& body) {
  with_names([&](SimCluster& cluster, NameSpace&) {
    Studio studio(cluster);
    body(studio, studio.artist.names, studio.lead.names);
  });
}

template <typename T>
std::string_view outcome(const Result<T>& result) {
  return result ? "done" : code_name(result.error().code);
}

TEST(Shows, EachRoleHasOnlyItsOwnPowers) {
  in_studio([](Studio& studio, NameSpace& artist, NameSpace& lead) {
    User viewer(studio.cluster, "vi");
    must(studio.shows.grant("s", "vi", ShowRole::viewer));
    EXPECT_EQ(must(viewer.names.read(viewer.names.at("/shows/s/a/assets/hero/f"))), "published");
    EXPECT_EQ(outcome(viewer.names.put("/shows/s/x", "x")), "denied");

    must(Snapshots(lead.client()).create(studio.leads(""), "then"));
    EXPECT_EQ(outcome(artist.forget(studio.at("/a"), true)), "denied");
    EXPECT_EQ(outcome(Snapshots(artist.client()).remove(studio.at(""), "then")), "denied");
    EXPECT_EQ(outcome(Snapshots(artist.client()).roll_back(studio.at(""), "then")), "denied");
    EXPECT_EQ(outcome(Shows(artist.client()).grant("s", "vi", ShowRole::artist)), "denied");
    EXPECT_EQ(outcome(Shows(artist.client()).reserve(studio.at("/a"))), "denied");
    EXPECT_EQ(outcome(studio.shows.create("other")), "denied");
    EXPECT_EQ(outcome(lead.revoke(studio.leads("/a"))), "denied");
    EXPECT_EQ(outcome(studio.shows.revoke("s", "lea")), "denied");
    EXPECT_EQ(outcome(studio.shows.grant("s", "nobody", ShowRole::viewer)), "not_found");
    EXPECT_EQ(must(studio.shows.members("s")).size(), 3);
  });
}

TEST(Shows, AProcessorOfTheLastReleaseLosesAShowWithItsMember) {
  in_studio([](Studio& studio, NameSpace&, NameSpace&) {
    SimCluster& cluster = studio.cluster;
    const Capability pass =
        must(must(Admin::of(cluster.client())).add_account("p", {ObjectKind::pool_pass})).at(0);
    const auto session =
        Session::open(must(Kernel::open(cluster.loop(), {}, {.versions = VersionRange{5, 6}})),
                      cluster.address(), {.pass = pass});
    const Client client{*session, {studio.artist.home, pass}};
    Names names(client);
    const Capability shown = must(names.lookup({studio.artist.home, {"shows", "s"}})).capability;
    EXPECT_EQ(outcome(names.list_page(shown, "")), "done");
    must(studio.shows.revoke("s", "art"));
    EXPECT_EQ(outcome(names.list_page(shown, "")), "bad_capability");
    session->leave();
  });
}

TEST(Shows, AnArtistLinksNothingInThatTheyCouldDestroy) {
  in_studio([](Studio& studio, NameSpace& artist, NameSpace&) {
    const Capability own = must(artist.write(artist.at("/own"), "mine")).capability;
    for (const Capability& outside :
         {own, must(Files(artist.client()).create(Bytes(std::string("bare")))).capability, artist.make("/d")})
      EXPECT_EQ(outcome(artist.link(studio.at("/wip/x"), outside)), "cross_grant");
    EXPECT_OK(artist.link(studio.at("/wip/x"), artist.get("/shows/s/a/assets/hero/f").capability));
  });
}

TEST(Shows, NorAnObjectOfAService) {
  in_studio([](Studio& studio, NameSpace& artist, NameSpace&) {
    Capability foreign = studio.artist.passes.at(0);
    foreign.port = PortKey::from_secret({}).port;
    EXPECT_EQ(outcome(artist.link(studio.at("/wip/x"), foreign)), "cross_grant");
  });
}

TEST(Shows, WhatAnArtistHasMovedIsStillTheLeads) {
  in_studio([](Studio& studio, NameSpace& artist, NameSpace& lead) {
    must(artist.rename(studio.at("/a/assets"), studio.at("/wip/assets")));
    EXPECT_TRUE(lead.get("/shows/s/wip/assets/hero").capability.allows(kDestroy));
    EXPECT_EQ(studio.founder.get("/shows/s/wip/assets").capability.rights, kAllRights);
  });
}

TEST(Shows, AReservationBindsWhatWasNotedBefore) {
  in_studio([](Studio& studio, NameSpace& artist, NameSpace& lead) {
    const Capability hero = artist.get("/shows/s/a/assets/hero").capability;
    const Entry file = must(artist.write({hero, {"f"}}, "second"));
    must(studio.shows.reserve(studio.leads("/a/assets")));
    EXPECT_EQ(outcome(artist.write({hero, {"f"}}, "swapped")), "denied");
    EXPECT_EQ(outcome(artist.restore({hero, {"f"}})), "denied");
    EXPECT_EQ(outcome(artist.hard_link({hero, {"f"}}, file.serial, studio.at("/wip/f"))), "denied");
    EXPECT_EQ(outcome(artist.rename({hero, {"f"}}, studio.at("/wip/f"))), "denied");
    EXPECT_EQ(outcome(artist.rename(studio.at("/a/assets"), studio.at("/a/old"))), "denied");
    EXPECT_EQ(outcome(artist.rename(studio.at("/a"), studio.at("/b"))), "denied");
    EXPECT_OK(artist.put("/shows/s/a/beside", "x"));

    // A lead's new folder is reserved too, and so is one that comes back.
    EXPECT_TRUE(must(lead.mkdir(studio.leads("/a/assets/new"))).is_reserved);
    must(lead.unlink(studio.leads("/a/assets/new")));
    EXPECT_TRUE(must(lead.restore(studio.leads("/a/assets/new"))).is_reserved);
    EXPECT_EQ(outcome(studio.shows.release(studio.leads("/a/assets/new"))), "denied");

    must(studio.shows.release(studio.leads("/a/assets")));
    EXPECT_OK(artist.write({hero, {"f"}}, "third"));
    EXPECT_OK(artist.rename(studio.at("/a"), studio.at("/b")));
  });
}

TEST(Shows, AReservedFileStaysSoWhenALeadSavesIt) {
  in_studio([](Studio& studio, NameSpace& artist, NameSpace& lead) {
    must(studio.shows.reserve(studio.leads("/a/assets/hero/f")));
    must(lead.write(studio.leads("/a/assets/hero/f"), "better"));
    must(artist.write(studio.at("/a/assets/hero/g"), "mine"));
    EXPECT_EQ(outcome(artist.rename(studio.at("/a/assets/hero/g"), studio.at("/a/assets/hero/f"))), "denied");
    EXPECT_EQ(outcome(artist.unlink(studio.at("/a/assets/hero/f"))), "denied");
  });
}

TEST(Shows, AFolderIsPublishedByReservingAndMovingIt) {
  in_studio([](Studio& studio, NameSpace& artist, NameSpace& lead) {
    must(studio.shows.reserve(studio.leads("/a/assets")));
    artist.make("/shows/s/wip/villain/deep");
    const auto publish = [&] {
      return lead.rename(studio.leads("/wip/villain"), studio.leads("/a/assets/villain"));
    };
    EXPECT_EQ(outcome(publish()), "cross_grant");
    must(studio.shows.reserve(studio.leads("/wip/villain")));
    EXPECT_OK(publish());
    // An artist could move that folder, and the asset with it.
    artist.make("/shows/s/loose");
    EXPECT_EQ(outcome(lead.rename(studio.leads("/a/assets"), studio.leads("/loose/assets"))), "cross_grant");
  });
}

TEST(Shows, APromotionEndsNothingAndADemotionEndsAll) {
  in_studio([](Studio& studio, NameSpace& artist, NameSpace&) {
    const Capability noted = artist.get("/shows/s/wip").capability;
    must(studio.shows.grant("s", "art", ShowRole::lead));
    EXPECT_OK(artist.info(noted));
    must(studio.shows.grant("s", "art", ShowRole::viewer));
    EXPECT_EQ(outcome(artist.info(noted)), "bad_capability");
    EXPECT_EQ(artist.get("/shows/s/wip").capability.rights, kRead);
    for (const PastEntry& past : must(artist.history(studio.at(""))))
      EXPECT_FALSE(artist.restore(studio.at(""), past.entry.version));
  });
}

TEST(Shows, AMemberOfOneFolderSeesOnlyThat) {
  in_studio([](Studio& studio, NameSpace& artist, NameSpace&) {
    must(studio.shows.grant("s", "art", ShowRole::artist, "a/assets"));
    EXPECT_EQ(artist.names_in(studio.at("")), std::vector<std::string>{"a"});
    EXPECT_EQ(must(artist.read(studio.at("/a/assets/hero/f"))), "published");
    EXPECT_EQ(outcome(studio.shows.grant("s", "art", ShowRole::artist, "a/..")), "invalid");
    must(studio.shows.grant("s", "art", ShowRole::artist));
    EXPECT_OK(artist.lookup(studio.at("/wip")));
  });
}

TEST(Shows, AMembershipOutlastsARenewalButNotItsUser) {
  in_studio([](Studio& studio, NameSpace&, NameSpace&) {
    const auto can_read = [&] {
      return studio.founder.read(studio.founder.at("/users/art/shows/s/a/assets/hero/f")).has_value();
    };
    studio.artist.renew(studio.cluster);
    EXPECT_TRUE(can_read());
    must(must(Admin::of(studio.cluster.client())).remove_account("art"));
    EXPECT_FALSE(can_read());
    EXPECT_EQ(must(studio.shows.members("s")).size(), 1);
  });
}

TEST(Shows, ALinkInTheUsersRootIsNeverFollowed) {
  in_studio([](Studio& studio, NameSpace&, NameSpace&) {
    User other(studio.cluster, "other");
    const Capability victims = studio.founder.make("/victim");
    must(other.names.link(other.names.at("/shows"), must(studio.founder.share(victims, kRead))));
    EXPECT_EQ(outcome(studio.shows.grant("s", "other", ShowRole::viewer)), "exists");
    EXPECT_TRUE(studio.founder.names_in({victims}).empty());
  });
}

}  // namespace
}  // namespace wick::test
