"""The model of walks and indexes still measures what it says."""

from benchmarks.chains import model


def measure(words):
    return model.measure(model.parse(words.split()))


def test_a_viral_prompt_is_copied_to_every_node_and_loads_them_alike():
    figures = measure("viral --nodes 16 --racks 4 --replicas 4 --requests 150 --node-rate 10")
    assert figures["copies_of_prompt"] >= 16
    assert figures["questions_over_mean"] < 2 and figures["bytes_over_mean"] < 1.5


def test_a_new_chain_takes_one_round_in_a_store_that_has_grown():
    costs = measure("cost --nodes 12 --founders 4")["300 new"]
    assert costs["rounds"] == 1 and costs["walker_calls"] and costs["node_calls"]
