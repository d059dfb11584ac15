//! Contact lists, generated on first use.

use rustc_hash::{FxBuildHasher, FxHashMap, FxHashSet};

use super::population::{AccountIndex, Population};
use super::weights::CumulativeWeights;
use crate::random::Generator;
use crate::workload::{Graph, Workload};

/// After this many repeated draws the candidates with most of the weight are exhausted, and the
/// next contact is drawn uniformly from the cohort.
const MAX_REJECTION_COUNT: usize = 64;

/// The contact lists of all senders into one recipient cohort.
pub struct ContactGraph<'a> {
    parameters: &'a Graph,
    population: &'a Population,
    cohort_index: usize,
    members: &'a [AccountIndex],
    /// By relay, the start and end of its accounts in `members`.
    relay_ranges: Vec<[usize; 2]>,
    weights: CumulativeWeights,
    generator: Generator,
    contact_lists: FxHashMap<AccountIndex, Vec<AccountIndex>>,
}

impl<'a> ContactGraph<'a> {
    /// Creates the graph into the cohort with `cohort_index`.
    pub fn new(workload: &'a Workload, population: &'a Population, cohort_index: usize) -> Self {
        let members = &population.cohort_members[cohort_index];
        let weights = members.iter().map(|&account| population.activity_weights[account as usize]);
        let find_range = |relay| {
            let accounts = population.get_accounts(relay);
            [accounts.start, accounts.end]
                .map(|bound| members.partition_point(|&member| member < bound))
        };
        Self {
            relay_ranges: (0..workload.relays.count).map(find_range).collect(),
            parameters: &workload.graph,
            population,
            cohort_index,
            members,
            weights: CumulativeWeights::new(weights),
            generator: Generator::for_table(workload.seed, "graph", 0)
                .derive_for(!(cohort_index as u64)),
            contact_lists: FxHashMap::default(),
        }
    }

    /// Returns the contact list of `sender`, which is the same in every stream.
    pub fn get_contacts(&mut self, sender: AccountIndex) -> &[AccountIndex] {
        if !self.contact_lists.contains_key(&sender) {
            self.contact_lists.insert(sender, self.generate_contacts(sender));
        }
        &self.contact_lists[&sender]
    }

    /// Returns the number of members other than `sender`.
    pub fn count_candidates(&self, sender: AccountIndex) -> usize {
        let is_member = self.population.get_cohort_index(sender) == self.cohort_index;
        self.members.len() - usize::from(is_member)
    }

    fn generate_contacts(&self, sender: AccountIndex) -> Vec<AccountIndex> {
        let parameters = self.parameters;
        let mut generator = self.generator.derive_for(sender.into());
        let length = parameters.median_contact_count
            * generator.sample_log_normal(parameters.contact_count_sigma);
        let length = (length.round() as usize)
            .clamp(1, parameters.max_contact_count)
            .min(self.count_candidates(sender));
        let local_range = self.relay_ranges[self.population.get_initial_home(sender)];

        let mut contacts = Vec::with_capacity(length);
        let mut excluded = FxHashSet::with_capacity_and_hasher(length + 1, FxBuildHasher);
        excluded.insert(sender);
        while contacts.len() < length {
            let is_local = generator.sample_bool(parameters.same_relay_fraction)
                && local_range[0] < local_range[1];
            let range = if is_local { local_range } else { [0, self.members.len()] };
            let mut draws = (0..).map(|attempt| match attempt {
                ..MAX_REJECTION_COUNT => {
                    self.members[self.weights.sample_index(&mut generator, range)]
                }
                _ => self.members[generator.sample_index(self.members.len())],
            });
            contacts.extend(draws.find(|&contact| excluded.insert(contact)));
        }
        contacts
    }
}
