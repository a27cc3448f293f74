layercast_part(feed USES layercast::node)
